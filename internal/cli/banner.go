package cli

import (
	"path/filepath"
	"regexp"
	"strings"
	"text/template"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/master/dashboard"
)

// bannerTemplate holds commands that run as printed. It prints no token, because the output of
// "cluster up" often ends up in a log.
const bannerTemplate = `The cluster is ready: {{.Size}}.

  Dashboard  {{.DashboardURL}}
  Nodes      {{.DescriptionPath}}
  Logs       {{.LogDirectory}}

In another terminal, upload a file (any photo will do), read it and delete it:

{{if .KeyFile}}  export BELLSTORE_TOKEN=$({{quote .Binary}} token --key-file {{quote .KeyFile}} --scope admin)
{{end}}  ID=$({{template "curl" .}} --data-binary @{{quote .DescriptionPath}} {{.PhotosURL}} | cut -d'"' -f4)
  {{template "curl" .}} -I {{.PhotosURL}}/$ID
  {{template "curl" .}} {{.PhotosURL}}/$ID | cmp - {{quote .DescriptionPath}} && echo identical
  {{template "curl" .}} -X DELETE {{.PhotosURL}}/$ID
  {{quote .Binary}} status --endpoints {{.MasterURL}}{{with .CAFile}} --tls-ca {{quote .}}{{end}}
{{with .S3}}
Use the S3 gateway:

  export AWS_SHARED_CREDENTIALS_FILE={{quote .AWSCredentialsFile}}
  aws --profile bellstore --endpoint-url {{.URL}} s3 mb s3://photos
  aws --profile bellstore --endpoint-url {{.URL}} s3 cp {{quote $.DescriptionPath}} s3://photos
{{end}}
Press Ctrl-C to stop the cluster.
{{- define "curl"}}curl -sS{{with .CAFile}} --cacert {{quote .}}{{end}}{{if .KeyFile}} -H "Authorization: Bearer $BELLSTORE_TOKEN"{{end}}{{end}}`

// banner is what "cluster up" prints once the cluster is ready.
type banner struct {
	DashboardURL    string   `json:"dashboard_url"`
	PhotosURL       string   `json:"photos_url"`
	Endpoints       []string `json:"endpoints"`
	DescriptionPath string   `json:"cluster_file"`
	LogDirectory    string   `json:"log_directory"`
	S3              *localS3 `json:"s3,omitempty"`

	Size      string `json:"-"`
	MasterURL string `json:"-"`
	Binary    string `json:"-"`
	KeyFile   string `json:"-"`
	CAFile    string `json:"-"`
}

func printBanner(output *printer, cluster *localcluster.Cluster, binary string, node *nodeFlags, gateway *localS3) error {
	masters, servers := cluster.Masters(), cluster.Servers()
	content := banner{
		DashboardURL:    cluster.BaseURL(masters[0]) + dashboard.Path,
		PhotosURL:       cluster.BaseURL(servers[0]) + "/v1/photos",
		Endpoints:       cluster.Endpoints(),
		DescriptionPath: cluster.DescriptionPath(),
		LogDirectory:    filepath.Dir(cluster.LogPath(masters[0])),
		S3:              gateway,
		Size:            formatCount(len(masters), "master") + " and " + formatCount(len(servers), "server"),
		MasterURL:       cluster.BaseURL(masters[0]),
		Binary:          binary,
		KeyFile:         node.keyFile,
		CAFile:          node.tlsFiles.CA,
	}
	var text strings.Builder
	parsed := template.Must(template.New("banner").Funcs(template.FuncMap{"quote": quoteForShell}).Parse(bannerTemplate))
	if err := parsed.Execute(&text, content); err != nil {
		return err
	}
	return output.printResult(content, text.String())
}

var shellSafePattern = regexp.MustCompile(`^[\w./:@%+=-]+$`)

func quoteForShell(text string) string {
	if shellSafePattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
