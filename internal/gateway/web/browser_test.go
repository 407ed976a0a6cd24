//go:build e2e

package web_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/clustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 25 * time.Millisecond
	// reboundHost resolves to loopback in the browser. No other name resolves.
	reboundHost = "rebound.test"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// tab is a page in Chromium. An uncaught exception or a violation of the
// content security policy fails its test.
type tab struct {
	*testing.T
	ctx               context.Context
	downloadDirectory string
}

func findChromium(t *testing.T) string {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("the test needs chromium on PATH")
	}
	return path
}

func openTab(t *testing.T, url string, extraOptions ...chromedp.ExecAllocatorOption) *tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)), chromedp.WindowSize(1360, 900),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP "+reboundHost+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	allocator, stopBrowser := chromedp.NewExecAllocator(t.Context(), append(options, extraOptions...)...)
	ctx, closeTab := chromedp.NewContext(allocator)
	b := &tab{t, ctx, t.TempDir()}
	messages, finished := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(finished)
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || message.Source == "security" {
				t.Errorf("the page reported: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		<-finished
	})
	if _, err := chromedp.CallBrowser(ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{
		Behavior: cdpbrowser.SetDownloadBehaviorBehaviorAllow, DownloadPath: b.downloadDirectory}); err != nil {
		t.Fatal(err)
	}
	b.perform(chromedp.Navigate(url))
	return b
}

func (b *tab) perform(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

func (b *tab) click(selector string) {
	b.Helper()
	b.perform(chromedp.Click(chromedp.CSS(selector)))
}

// enterText replaces the text of an input, and presses Enter.
func (b *tab) enterText(selector, text string) {
	b.Helper()
	b.perform(chromedp.Focus(chromedp.CSS(selector)), chromedp.Evaluate[chromedp.Void]("document.activeElement.select()"), chromedp.KeyEvent(text+kb.Enter))
}

func (b *tab) evaluate(expression string) (string, error) {
	return chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
}

// waitUntil returns the first result of read that matches the regular expression expected.
func (b *tab) waitUntil(description, expected string, read func() (string, error)) string {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	for {
		actual, err := read()
		if err == nil && regexp.MustCompile(expected).MatchString(actual) {
			return actual
		}
		if !task.System.Sleep(ctx, pollInterval) {
			b.Fatalf("%s is %q with error %v, expected a match of %q", description, actual, err, expected)
		}
	}
}

func (b *tab) waitForValue(expression, expected string) string {
	b.Helper()
	return b.waitUntil(expression, expected, func() (string, error) { return b.evaluate(expression) })
}

// waitForText matches the text of the visible elements that selector finds, joined by line breaks.
func (b *tab) waitForText(selector, expected string) {
	b.Helper()
	b.waitForValue(fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.innerText).join("\n")`, selector), expected)
}

// locateInPlot returns the position in the window of a fraction of the first plot's width.
func (b *tab) locateInPlot(fraction float64) (x, y float64) {
	b.Helper()
	box, err := chromedp.Run(b.ctx, chromedp.Evaluate[map[string]float64](`document.querySelector(".u-over").getBoundingClientRect().toJSON()`))
	if err != nil {
		b.Fatal(err)
	}
	return box["left"] + fraction*box["width"], box["top"] + box["height"]/2
}

// waitForLine waits until the first plot has, or lacks, the first stream's color at a fraction of its width.
func (b *tab) waitForLine(fraction float64, expected bool) {
	b.Helper()
	x, _ := b.locateInPlot(fraction)
	b.waitForValue(fmt.Sprintf(`canvas = document.querySelector("canvas"),
		canvas.getContext("2d").getImageData(%f - canvas.getBoundingClientRect().left, 0, 1, canvas.height).data
			.some((red, index, data) => index %% 4 === 0 && data[index + 2] - red > 120)`, x), fmt.Sprint(expected))
}

func (b *tab) waitForCSVExport(expected string) string {
	b.Helper()
	b.click("#export-button")
	b.click("#export-csv")
	return b.waitUntil("the download", expected, func() (string, error) {
		content, err := os.ReadFile(filepath.Join(b.downloadDirectory, "phasordb.csv"))
		return string(content), err
	})
}
