package cli

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	s3Program      = "bellstore-s3"
	s3StartTimeout = 20 * time.Second
)

// localS3 is the S3 gateway of a local cluster.
type localS3 struct {
	URL                string `json:"url"`
	CredentialsFile    string `json:"credentials_file"`
	AWSCredentialsFile string `json:"aws_credentials_file"`
	process            *localcluster.Process
}

// findS3Program ignores PATH, where the gateway could be of another version than binary.
func findS3Program(binary string) (string, error) {
	program, err := exec.LookPath(filepath.Join(filepath.Dir(binary), s3Program))
	if err != nil {
		return "", fmt.Errorf("--s3 needs %s in the directory of bellstore: %w\nInstall both from the release archive, or with 'go install ./cmd/...'", s3Program, err)
	}
	return program, nil
}

func startLocalS3(ctx context.Context, cluster *localcluster.Cluster, program string, node *nodeFlags) (*localS3, error) {
	address, err := cluster.AllocateAddress()
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(filepath.Dir(cluster.DescriptionPath()), "s3")
	gateway := &localS3{URL: "http://" + address, CredentialsFile: filepath.Join(directory, "credentials.json"), AWSCredentialsFile: filepath.Join(directory, "aws-credentials")}
	if err := gateway.createCredentials(); err != nil {
		return nil, err
	}
	// The gateway refuses the variables of flags that only this program has.
	argv := []string{"env"}
	for _, assignment := range os.Environ() {
		if name, _, _ := strings.Cut(assignment, "="); strings.HasPrefix(name, "BELLSTORE_") {
			argv = append(argv, "-u", name)
		}
	}
	argv = append(argv, program, "--listen", address, "--endpoints", strings.Join(cluster.Endpoints(), ","), "--cluster-id", cluster.ID().String(),
		"--index", "sqlite://"+filepath.Join(directory, "index.db"), "--credentials-file", gateway.CredentialsFile,
		"--key-file", node.keyFile, "--tls-ca", node.tlsFiles.CA, fmt.Sprintf("--insecure-cleartext=%t", node.insecureCleartext))
	logPath := filepath.Join(filepath.Dir(cluster.LogPath(cluster.Masters()[0])), "s3.log")
	if gateway.process, err = localcluster.StartProcess(argv, nil, logPath); err != nil {
		return nil, err
	}
	if err := gateway.waitUntilReady(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("%w; its log is %s", err, logPath), gateway.process.Kill())
	}
	return gateway, nil
}

// createCredentials keeps the files of an existing directory.
func (g *localS3) createCredentials() error {
	if _, err := os.Stat(g.CredentialsFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	accessKey, secretKey := "local", rand.Text()
	document, err := json.Marshal(map[string]any{"keys": []any{map[string]string{"access_key": accessKey, "secret_key": secretKey}}})
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(g.CredentialsFile), 0o700)); err != nil {
		return err
	}
	profile := fmt.Sprintf("[bellstore]\naws_access_key_id = %s\naws_secret_access_key = %s\nregion = us-east-1\n", accessKey, secretKey)
	if err := renameio.WriteFile(g.AWSCredentialsFile, []byte(profile), 0o600); err != nil {
		return err
	}
	return renameio.WriteFile(g.CredentialsFile, document, 0o600)
}

func (g *localS3) waitUntilReady(ctx context.Context) error {
	prober := &http.Client{Timeout: connectTimeout}
	defer prober.CloseIdleConnections()
	return wait.Retry(ctx, s3StartTimeout, processPollInterval/4, func() (bool, error) {
		response, err := prober.Get(g.URL + "/readyz")
		if err != nil {
			return true, err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return true, fmt.Errorf("%s/readyz returned %s", g.URL, response.Status)
		}
		return false, nil
	})
}
