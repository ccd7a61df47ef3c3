package dashboard_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/tier"
)

const browserTimeout = 2 * time.Minute

// browserPage is one tab of a headless Chromium.
type browserPage struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) *browserPage {
	tier.SkipSlowTest(t)
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1400, 1000), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	t.Cleanup(cancelTimeout)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return &browserPage{t: t, ctx: ctx}
}

func (p *browserPage) typeText(selector, text string) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.SendKeys(chromedp.CSS(selector), text)))
}

func (p *browserPage) waitUntil(expression string) {
	p.t.Helper()
	require.Eventually(p.t, func() bool {
		isTrue, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](expression))
		return err == nil && isTrue
	}, browserTimeout/4, 50*time.Millisecond, expression)
}

func (p *browserPage) waitForText(selector, text string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("[...document.querySelectorAll(%q)].some((e) => e.checkVisibility() && e.textContent.includes(%q))", selector, text))
}

func (p *browserPage) waitForCount(selector string, expectedCount int) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, expectedCount))
}

func (p *browserPage) evaluate(expression string) {
	p.t.Helper()
	_, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("{"+expression+"}; true"))
	require.NoError(p.t, err)
}

// replaceText types text over the value of an input.
func (p *browserPage) replaceText(selector, text string) {
	p.t.Helper()
	p.evaluate(fmt.Sprintf("document.querySelector(%q).value = ''", selector))
	p.typeText(selector, text)
}

// clickText clicks the first element that matches selector and contains text.
func (p *browserPage) clickText(selector, text string) {
	p.t.Helper()
	p.waitForText(selector, text)
	p.evaluate(fmt.Sprintf("[...document.querySelectorAll(%q)].find((e) => e.textContent.includes(%q)).click()", selector, text))
}

// saveScreenshot keeps its file if the test runs with -artifacts.
func (p *browserPage) saveScreenshot() {
	screenshot, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), "dashboard.png"), screenshot, 0o644))
}

// startMaster serves status, and requires that no URL holds a secret.
func startMaster(t *testing.T, status *protocol.ClusterStatus) (*fakeMaster, *httptest.Server) {
	master := newFakeMaster(status)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		assert.NotContains(t, request.RequestURI, adminToken)
		assert.NotContains(t, strings.ToLower(request.RequestURI), storedPhotoID.String())
		master.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	return master, server
}

func (p *browserPage) signIn() {
	p.t.Helper()
	p.typeText("#token", adminToken+"\r")
	p.waitForText("#connection", "updated")
}

// openDashboard returns the page of a cluster of 150 servers.
func openDashboard(t *testing.T) (*fakeMaster, *browserPage) {
	t.Parallel()
	master, server := startMaster(t, buildStatus(150))
	page := openPage(t, server.URL)
	page.signIn()
	return master, page
}
