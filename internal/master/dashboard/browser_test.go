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
)

const browserTimeout = 2 * time.Minute

// browserPage is one tab of a headless Chromium.
type browserPage struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) *browserPage {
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

// TestPageInBrowser saves a screenshot when run with -artifacts.
func TestPageInBrowser(t *testing.T) {
	master := newFakeMaster()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		assert.NotContains(t, request.RequestURI, adminToken)
		assert.NotContains(t, strings.ToLower(request.RequestURI), storedPhotoID.String())
		master.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	page := openPage(t, server.URL)

	page.typeText("#token", "wrong\r")
	page.waitForText("#login-error", "invalid token")
	page.typeText("#token", " Bearer "+adminToken+" \r")
	page.waitForText("#verdict", "Redundancy is reduced in 24,000 volumes")
	page.waitForText("#totals", "980 of 1,000")
	page.waitForText("#volume-count", "100 of 100,000")
	page.waitForCount(".server", serverCount)
	page.waitForCount(".chart polyline", 6)

	screenshot, err := chromedp.Run(page.ctx, chromedp.FullScreenshot(100))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "dashboard.png"), screenshot, 0o644))

	page.typeText("#server-filter", "DOWN")
	page.waitForCount(".server", 20)
	page.waitUntil(`document.querySelector(".server").dispatchEvent(new MouseEvent("click", {bubbles: true}))`)
	page.typeText("#event-filter", "00000007")
	page.waitForCount("#events tbody tr", 1)
	for _, selector := range []string{"#server-details", "#events", "#tasks"} {
		page.waitForText(selector, markup)
	}
	page.waitForCount("#injected", 0)

	page.typeText("#photo-id", " "+strings.ToUpper(storedPhotoID.String())+" \r")
	page.waitForText("#placement", "Volume 00000abc is sealed. The ID names shard 7.")
	page.waitUntil(`location.search + location.hash === ""`)

	master.hasNoLeader.Store(true)
	page.waitForText("#verdict", "Status unknown")
	master.hasNoLeader.Store(false)
	page.waitForText("#verdict", "Degraded")
}
