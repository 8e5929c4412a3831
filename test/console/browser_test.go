package console_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

// stepTimeout only ends a step that hangs. An alarm for one event already lasts a minute, and so can the delay of a search.
const stepTimeout = 3 * time.Minute

var screenshotDirectory = flag.String("screenshots", "", "existing `directory` in which to save a screenshot of each view")

// tab is a tab of headless Chromium. Its methods fail the test.
type tab struct {
	*testing.T
	ctx               context.Context
	downloadDirectory string
}

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("chromium is not on PATH: install it to test the console")
	return ""
}

// openTab starts a browser. The test fails on a script error, a violation of the
// content security policy, and a request to another origin than the page's.
func openTab(t *testing.T) *tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-sync", true),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("allow-pre-commit-input", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.WSURLReadTimeout(stepTimeout), chromedp.IgnoreCertErrors, chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	allocator, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	var listeners sync.WaitGroup
	b := &tab{T: t, ctx: ctx, downloadDirectory: t.TempDir()}
	t.Cleanup(func() {
		closeTab()
		closeBrowser()
		listeners.Wait()
	})
	messages, requests := chromedp.Console(ctx), chromedp.Events(ctx, network.RequestWillBeSent)
	listeners.Go(func() {
		for message, err := range messages {
			// The source "network" reports the failed requests that tests cause.
			if err == nil && message.Source != "network" && message.Type != "debug" {
				t.Errorf("browser console: %s", message)
			}
		}
	})
	listeners.Go(func() {
		for event, err := range requests {
			if err != nil {
				continue
			}
			origin, _, _ := strings.Cut(event.DocumentURL, "#")
			if !strings.HasPrefix(event.Request.URL, origin) && !strings.HasPrefix(event.Request.URL, "data:") {
				t.Errorf("page requested %s, expected only %s", event.Request.URL, origin)
			}
		}
	})
	_, err := chromedp.CallBrowser(ctx, browser.SetDownloadBehavior,
		browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: b.downloadDirectory})
	testutil.RequireSuccess(t, err)
	b.setDevice(1200, "light")
	return b
}

// openSecondTab opens a tab that shares b's storage.
func (b *tab) openSecondTab() *tab {
	ctx, closeTab := chromedp.NewContext(b.ctx)
	b.Cleanup(closeTab)
	_, err := chromedp.Run(ctx, chromedp.Navigate("about:blank")) // The first action's context bounds the tab's lifetime.
	testutil.RequireSuccess(b.T, err)
	return &tab{T: b.T, ctx: ctx, downloadDirectory: b.downloadDirectory}
}

func runAction[T any](b *tab, action chromedp.Action[T]) T {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	testutil.RequireSuccess(b.T, err)
	return result
}

func waitUntil(t *testing.T, condition func() bool) error {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	return devnet.WaitUntil(ctx, condition)
}

func (b *tab) clickElement(selector string) {
	b.Helper()
	selector += `:not([aria-disabled="true"], [aria-busy="true"])`
	b.waitForCondition(fmt.Sprintf(`!!document.querySelector(%q)?.checkVisibility({visibilityProperty: true})`, selector))
	// A refresh can move or replace the element between the measurement of its position and the click.
	// Such a click is discarded and repeated.
	if waitUntil(b.T, func() bool {
		center := runAction(b, chromedp.Evaluate[[]float64](fmt.Sprintf(`window.pendingClick?.abort()
			window.pendingClick = new AbortController()
			addEventListener("click", (event) => {
				if (event.target.closest(%[1]q)) return pendingClick.abort()
				event.preventDefault()
				event.stopImmediatePropagation()
			}, {capture: true, signal: pendingClick.signal});
			[document.querySelector(%[1]q)].flatMap((element) => {
				element?.scrollIntoView({block: "center"})
				const box = element?.getClientRects()[0]
				return box ? [box.x + box.width / 2, box.y + box.height / 2] : []
			})`, selector)))
		if len(center) == 0 {
			return false
		}
		runAction(b, chromedp.MouseClickXY(center[0], center[1]))
		return runAction(b, chromedp.Evaluate[bool](`window.pendingClick?.signal.aborted ?? true`))
	}) != nil {
		b.Fatalf("no click reaches %s within %v", selector, stepTimeout)
	}
}

func (b *tab) typeText(selector, text string) {
	b.Helper()
	runAction(b, chromedp.Steps(chromedp.Focus(chromedp.CSS(selector), chromedp.NodeVisible), chromedp.KeyEvent(text)))
}

func (b *tab) runScript(script string) {
	b.Helper()
	runAction(b, chromedp.Evaluate[chromedp.Void](script+"; undefined"))
}

// awaitPromise evaluates expression, and waits until the promise that it returns is fulfilled.
func (b *tab) awaitPromise(expression string) {
	b.Helper()
	runAction(b, chromedp.Evaluate[chromedp.Void](expression+".then(() => {})", chromedp.EvalAwaitPromise))
}

func (b *tab) setValue(selector, value string) {
	b.Helper()
	b.waitForCondition(fmt.Sprintf(`!!document.querySelector(%q)`, selector))
	b.runScript(fmt.Sprintf(`document.querySelector(%q).value = %q`, selector, value))
}

// chooseFile writes a file, selects it in the post form, and returns its path.
func (b *tab) chooseFile(name string, content []byte) string {
	b.Helper()
	path := filepath.Join(b.TempDir(), name)
	testutil.RequireSuccess(b.T, os.WriteFile(path, content, 0o600))
	b.runScript(`document.querySelector("#post-options").open = true`)
	runAction(b, chromedp.SetUploadFiles(chromedp.CSS("#file"), []string{path}))
	b.waitForText("#post-button", name)
	return path
}

// loadPage starts a navigation, and waits for its document. The actions of chromedp follow the browser's
// events instead, and mistake those of the previous page's history.replaceState for the end.
func (b *tab) loadPage(startNavigation func(context.Context) error) {
	b.Helper()
	b.runScript(`window.isPreviousPage = true`)
	runAction(b, chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error { return startNavigation(ctx) }))
	var lastErr error
	if waitUntil(b.T, func() (isLoaded bool) {
		ctx, cancel := context.WithTimeout(b.ctx, stepTimeout)
		defer cancel()
		// The evaluation fails while the documents change.
		isLoaded, lastErr = chromedp.Run(ctx, chromedp.Evaluate[bool](`!window.isPreviousPage && document.readyState === "complete"`))
		return isLoaded
	}) != nil {
		b.Fatalf("no new page has loaded after %v; the last error is %v", stepTimeout, lastErr)
	}
}

func (b *tab) openURL(url string) {
	b.Helper()
	b.loadPage(func(ctx context.Context) error {
		result, err := chromedp.Call(ctx, page.Navigate, page.NavigateParams{URL: url})
		if err == nil && result.ErrorText != "" {
			return errors.New(result.ErrorText)
		}
		return err
	})
}

func (b *tab) reloadPage() {
	b.Helper()
	b.loadPage(func(ctx context.Context) error {
		_, err := chromedp.Call(ctx, page.Reload, page.ReloadParams{})
		return err
	})
	b.waitForText("#navigation", "Overview")
}

// getText returns the texts of the visible elements that match selector, joined by "|".
func (b *tab) getText(selector string) string {
	b.Helper()
	return runAction(b, chromedp.Evaluate[string](fmt.Sprintf(
		`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility({visibilityProperty: true})).map((e) => e.textContent).join("|")`, selector)))
}

// waitForText waits until the result of getText contains expected.
func (b *tab) waitForText(selector, expected string) {
	b.Helper()
	b.waitForMatch(selector, expected, strings.Contains)
}

// waitForExactText waits until the result of getText equals expected.
func (b *tab) waitForExactText(selector, expected string) {
	b.Helper()
	b.waitForMatch(selector, expected, func(text, expected string) bool { return text == expected })
}

func (b *tab) waitForMatch(selector, expected string, isMatch func(text, expected string) bool) {
	b.Helper()
	if waitUntil(b.T, func() bool { return isMatch(b.getText(selector), expected) }) != nil {
		b.Fatalf("%s has the text %.2000q, expected %q; alerts are %q", selector, b.getText(selector), expected, b.getText(".alert"))
	}
}

func (b *tab) waitForCondition(expression string) {
	b.Helper()
	if waitUntil(b.T, func() bool { return runAction(b, chromedp.Evaluate[bool](expression)) }) != nil {
		b.Fatalf("%s is false after %v; alerts are %q", expression, stepTimeout, b.getText(".alert"))
	}
}

func (b *tab) expectTrue(expression string) {
	b.Helper()
	if !runAction(b, chromedp.Evaluate[bool](expression)) {
		b.Errorf("%s is false", expression)
	}
}

// downloadFile clicks selector, then reads and deletes the download that matches pattern.
func (b *tab) downloadFile(selector, pattern string) (content []byte) {
	b.Helper()
	b.clickElement(selector)
	var paths []string
	if waitUntil(b.T, func() bool {
		paths, _ = filepath.Glob(filepath.Join(b.downloadDirectory, pattern))
		if len(paths) == 1 {
			content, _ = os.ReadFile(paths[0])
		}
		return len(content) > 0
	}) != nil {
		b.Fatalf("%d downloads match %s, expected 1; alerts are %q", len(paths), pattern, b.getText(".alert"))
	}
	testutil.RequireSuccess(b.T, os.Remove(paths[0]))
	return content
}

func (b *tab) setDevice(width int64, colorScheme string) {
	b.Helper()
	runAction(b, chromedp.EmulateViewport(width, 800))
	_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia,
		emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: colorScheme}}})
	testutil.RequireSuccess(b.T, err)
}

// checkLayout checks the current view at phone and desktop width in both color schemes.
func (b *tab) checkLayout(name string) {
	b.Helper()
	b.expectTrue(`[...document.querySelectorAll("input, select, textarea")].every((e) => e.labels.length > 0 || !!e.ariaLabel)`)
	for _, width := range []int64{360, 1200} {
		for _, colorScheme := range []string{"dark", "light"} {
			b.setDevice(width, colorScheme)
			b.expectTrue(fmt.Sprintf(`document.documentElement.scrollWidth <= %d`, width))
			b.expectTrue(fmt.Sprintf(`getComputedStyle(document.body).backgroundColor.match(/\d+/)[0] < 128 === %t`, colorScheme == "dark"))
			if *screenshotDirectory != "" {
				path := filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d-%s.png", name, width, colorScheme))
				b.runScript(`scrollTo(0, 0)`)
				testutil.RequireSuccess(b.T, os.WriteFile(path, runAction(b, chromedp.FullScreenshot(100)), 0o644))
			}
		}
	}
}
