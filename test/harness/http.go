package harness

import (
	"bytes"
	"io"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// SendRequest sends an HTTP request to a node and returns the status and the body of the response.
func (c *Cluster) SendRequest(node *localcluster.Node, method, path string, body []byte) (status int, responseBody []byte, err error) {
	request, err := http.NewRequestWithContext(c.T.Context(), method, c.BaseURL(node)+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	responseBody, err = io.ReadAll(response.Body)
	return response.StatusCode, responseBody, err
}

// SumCounter returns the total of a Prometheus counter over the nodes.
func (c *Cluster) SumCounter(name string, nodes ...*localcluster.Node) float64 {
	c.T.Helper()
	var total float64
	for _, node := range nodes {
		_, body, err := c.SendRequest(node, http.MethodGet, "/metrics", nil)
		require.NoError(c.T, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
		require.NoError(c.T, err)
		require.NotNil(c.T, families[name], "%s does not export %s", node.Name(), name)
		for _, metric := range families[name].GetMetric() {
			total += metric.GetCounter().GetValue()
		}
	}
	return total
}
