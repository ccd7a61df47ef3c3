package s3_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

func findTool(t testing.TB, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skip(name, "is not on PATH")
	}
	return path
}

// newToolCommand runs a client that has only the gateway's key: no configuration file, proxy or instance metadata.
func newToolCommand(t testing.TB, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), findTool(t, name), arguments...)
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C.UTF-8",
		"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_EC2_METADATA_DISABLED=true",
	}
	return command
}

// runTool returns the standard output of a client that must succeed.
func runTool(t testing.TB, name string, arguments ...string) string {
	command := newToolCommand(t, name, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, "%s %q:\n%s", name, arguments, &stderr)
	require.NotContains(t, stderr.String(), "ERROR")
	return string(output)
}

// createTree returns a directory with an empty, a small and a large file, and their contents by name.
func createTree(t testing.TB) (directory string, files map[string][]byte) {
	directory, files = t.TempDir(), map[string][]byte{"empty": {}, "2027/a b+é.jpg": harness.GenerateContent(1000), "large": harness.GenerateContent(photoSize + 1000)}
	for name, content := range files {
		writeFile(t, directory, name, content)
	}
	return directory, files
}

func requireTree(t testing.TB, directory string, files map[string][]byte) {
	for name, expected := range files {
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), name)
	}
}

func testAWSCLI(t *testing.T, g *gateway) {
	runAWS := func(arguments ...string) string {
		return runTool(t, "aws", append([]string{"--endpoint-url", g.url, "s3"}, arguments...)...)
	}
	source, files := createTree(t)
	target := t.TempDir()
	runAWS("mb", "s3://aws-cli")
	runAWS("sync", source, "s3://aws-cli/first")
	runAWS("cp", "--recursive", "s3://aws-cli/first", "s3://aws-cli/second")
	runAWS("sync", "s3://aws-cli/second", target)
	requireTree(t, target, files)
	url := strings.TrimSpace(runAWS("presign", "s3://aws-cli/second/2027/a b+é.jpg"))
	assert.Equal(t, files["2027/a b+é.jpg"], g.send(t, newRequest(t, http.MethodGet, url, nil)).body)
}

func skipWithoutBoto3(t testing.TB) {
	if exec.Command(findTool(t, "python3"), "-c", "import boto3").Run() != nil {
		t.Skip("python3 has no boto3")
	}
}

func testBoto3(t *testing.T, g *gateway) {
	skipWithoutBoto3(t)
	runTool(t, "python3", "testdata/test_boto3.py", g.url, *g.createBucket(t))
}

func (g *gateway) formatRemote(path string) string {
	return fmt.Sprintf(":s3,provider=Other,endpoint='%s',access_key_id=%s,secret_access_key=%s:%s", g.url, accessKey, secretKey, path)
}

func testRclone(t *testing.T, g *gateway) {
	source, files := createTree(t)
	target := t.TempDir()
	runTool(t, "rclone", "sync", source, g.formatRemote("rclone/first"))
	// rclone stores a changed modification time by copying the object onto itself.
	require.NoError(t, os.Chtimes(filepath.Join(source, "empty"), time.Time{}, time.Unix(1e9, 0)))
	runTool(t, "rclone", "sync", source, g.formatRemote("rclone/first"))
	runTool(t, "rclone", "move", g.formatRemote("rclone/first"), g.formatRemote("rclone/second"))
	runTool(t, "rclone", "check", source, g.formatRemote("rclone/second"))
	runTool(t, "rclone", "sync", g.formatRemote("rclone/second"), target)
	requireTree(t, target, files)
	runTool(t, "rclone", "purge", g.formatRemote("rclone"))
	assert.Equal(t, http.StatusNotFound, g.sendSigned(t, http.MethodHead, "rclone", nil).status)
}

// browserPage uploads an image by POST and by PUT from another origin, and then shows each through a presigned URL.
const browserPage = `<!doctype html><script type="module">
const config = %s;
try {
	const file = new File([Uint8Array.from(atob(config.image), character => character.charCodeAt(0))], "cat.png", {type: "image/png"});
	const form = new FormData();
	Object.entries(config.form.Values).forEach(([name, value]) => form.append(name, value));
	form.append("file", file);
	const results = [(await fetch(config.form.URL, {method: "POST", body: form})).status];
	results.push((await fetch(config.putURL, {method: "PUT", body: file})).headers.get("ETag"));
	for (const url of config.getURLs) {
		const element = document.body.appendChild(Object.assign(new Image(), {src: url}));
		await element.decode();
		results.push(element.naturalWidth);
	}
	window.result = results.join(" ");
} catch (error) {
	window.result = String(error);
}
</script>`

func testBrowser(t *testing.T, g *gateway) {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findTool(t, "chromium")), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	bucket, presigner := g.createBucket(t), s3.NewPresignClient(g.Client)
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, image.NewGray(image.Rect(0, 0, 37, 5))))
	put, err := presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("put é.png")})
	require.NoError(t, err)
	var getURLs []string
	for _, key := range []string{"posted.png", "put é.png"} {
		get, err := presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key})
		require.NoError(t, err)
		getURLs = append(getURLs, get.URL)
	}
	config, err := json.Marshal(map[string]any{"image": encoded.Bytes(), "form": g.presignForm(t, bucket, "posted.png", time.Hour), "putURL": put.URL, "getURLs": getURLs})
	require.NoError(t, err)
	page := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, browserPage, config) }))
	defer page.Close()
	g.allowOrigin(t, bucket, page.URL)

	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	defer stopBrowser()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(page.URL)))
	var result string
	require.Eventually(t, func() bool {
		result, err = chromedp.Run(ctx, chromedp.Evaluate[string](`window.result ?? ""`))
		return err == nil && result != ""
	}, harness.Timeout/4, 50*time.Millisecond)
	assert.Equal(t, "204 "+computeETag(encoded.Bytes())+" 37 37", result)
}
