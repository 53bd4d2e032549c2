//go:build browser

// This needs Chromium: make browser.

package dev

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// startDev returns the address of the first member.
func startDev(t *testing.T) string {
	addr, reservation, err := cluster.ReserveAddr()
	labtest.Must(t, err)
	reservation.Close()
	_, number, _ := net.SplitHostPort(addr)
	port, _ := strconv.Atoi(number)
	config := Config{
		Dir:    t.TempDir(),
		Binary: labtest.Binary(t),
		Out:    io.Discard,
		Layout: Layout{Port: &port, Ranges: new(60)},
	}
	ended := make(chan error)
	go func() { ended <- Run(t.Context(), config) }()
	t.Cleanup(func() { labtest.Must(t, <-ended) })
	return addr
}

// openBrowser fails the test if a page throws, or asks for anything that is not on this machine.
func openBrowser(t *testing.T) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox,
		chromedp.WindowSize(1440, 1100), chromedp.WSURLReadTimeout(labtest.Timeout))
	browser, quit := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(quit)
	tab, _ := chromedp.NewContext(browser)
	labtest.Must(t, chromedp.Listen(tab, func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Errorf("the page threw %v", event.ExceptionDetails)
		case *network.EventRequestWillBeSent:
			url := event.Request.URL
			if strings.HasPrefix(url, "http") && !strings.HasPrefix(url, "http://127.0.0.1:") {
				t.Errorf("the page asked for %s", url)
			}
		}
	}))
	return tab
}

func evaluate(tab context.Context, script string) (string, error) {
	return chromedp.Run(tab, chromedp.Evaluate[string]("String("+script+")"))
}

// awaitIn repeats a script until its result contains part.
func awaitIn(t *testing.T, tab context.Context, script, part string) {
	t.Helper()
	labtest.Await(t, func() error {
		text, err := evaluate(tab, script)
		if err == nil && !strings.Contains(text, part) {
			err = fmt.Errorf("%s is %q, without %q", script, text, part)
		}
		return err
	})
}

func TestANewcomerSeesAFailoverAndARepair(t *testing.T) {
	addr := startDev(t)
	tab := openBrowser(t)
	await := func(script, part string) { t.Helper(); awaitIn(t, tab, script, part) }
	see := func(id, part string) { t.Helper(); await(id+".textContent", part) }
	press := func(label string) {
		t.Helper()
		await(fmt.Sprintf(
			`document.querySelector('[aria-label="%s"]:not([hidden])').click() ?? "pressed"`,
			label), "pressed")
	}
	// painted says whether a chart has a pixel of some colour.
	const painted = `(id, colour) => { const c = document.querySelector("#" + id + " canvas");
		return c.getContext("2d").getImageData(0, 0, c.width, c.height).data.some((red, i, all) => i % 4 == 0 && colour(red, all[i + 1], all[i + 2])) }`

	labtest.Await(t, func() error {
		return chromedp.Do(tab, chromedp.Navigate("http://"+addr+"/#light"))
	})
	see("headline", "Healthy")
	see("figures", "6 of 6")
	await("("+painted+`)("rate", (r, g, b) => b > 220 && r < 90)`, "true")
	await("("+painted+`)("heat", (r, g, b) => r > 150 && g < 100)`, "true")

	labtest.Must(t, chromedp.Do(tab, chromedp.SendKeys("#search input", "k00000042/x\r")))
	see("found", "k00000042")
	await(`document.querySelectorAll(".node.chosen").length`, "3")
	await("theme.click() ?? location.hash", "dark")
	await("document.documentElement.dataset.theme", "dark")

	// The page outlives the member that served it.
	press("kill member a")
	await("served.textContent.includes('member b') || served.textContent.includes('member c')",
		"true")
	await("document.documentElement.dataset.theme", "dark")
	see("members", "killed")
	see("headline", "cannot lose a member")
	press("revive member a")
	see("headline", "Healthy")

	leader, err := evaluate(tab,
		`document.querySelector("#figures div:nth-child(3) dd").textContent`)
	labtest.Must(t, err)
	press("freeze member " + leader)
	see("handover", "took over from "+leader)
	press("revive member " + leader)

	press("kill node 1")
	see("figures", "5 of 6")
	see("decisions", "from node 1")
	await(`document.querySelector(".node.bad").textContent`, "full0 replicas")
}

// Every zone has a rack named r1.
func TestANewcomerSeesWhichZoneIsLost(t *testing.T) {
	c := labtest.New(t, cluster.Config{Stores: 6, Racks: 1, Ranges: 12, Zones: cluster.ThreeZones})
	labtest.Must(t, c.Start(labtest.Context(t)))
	tab := openBrowser(t)
	labtest.Await(t, func() error {
		return chromedp.Do(tab, chromedp.Navigate("http://"+c.Members[1].Addr))
	})
	// For each zone, this has its name, its racks, its silent nodes, and what is said of it.
	const zones = `[...document.querySelectorAll(".zone")].map(zone => [
		zone.querySelector("b").textContent, zone.querySelectorAll(".rack").length,
		zone.querySelectorAll(".node.bad").length,
		zone.querySelector(".quiet").textContent.replace(/· leads.*· |:.*/g, "")].join(" "))`
	awaitIn(t, tab, zones, "zone east 1 0 member a can be lost,"+
		"zone north 1 0 member c can be lost,zone west 1 0 member b can be lost")
	awaitIn(t, tab, "survives.textContent", "It can lose any one zone.")

	for _, n := range append(cluster.InZone(c.Stores, "east"), c.Members[0]) {
		n.Kill()
	}
	awaitIn(t, tab, zones, "zone east 1 2 member a silent,"+
		"zone north 1 0 member c cannot be lost,zone west 1 0 member b cannot be lost")
	awaitIn(t, tab, "survives.textContent", "It cannot lose zone north or west.")
}

func TestANewcomerIsToldWhatIsNotKnownInAnOutage(t *testing.T) {
	addr := startDev(t)
	tab := openBrowser(t)
	await := func(script, part string) { t.Helper(); awaitIn(t, tab, script, part) }
	press := func(labels ...string) {
		t.Helper()
		for _, label := range labels {
			await(fmt.Sprintf(
				`document.querySelector('[aria-label="%s"]:not([hidden])').click() ?? "pressed"`,
				label), "pressed")
		}
	}
	// This says whether the right edge of the heat map has a hot pixel.
	const isHotNow = `(c => c.getContext("2d").getImageData(c.width - 8, 0, 1, c.height).data
		.some((red, i, all) => i % 4 == 0 && red > 150 && all[i + 1] < 100))
		(document.querySelector("#heat canvas"))`
	const laneOfA = `[...document.querySelector(".lane").children].map(bar => bar.className)`

	labtest.Await(t, func() error {
		return chromedp.Do(tab, chromedp.Navigate("http://"+addr+"/#light"))
	})
	await("headline.textContent", "Healthy")
	await(isHotNow, "true")
	labtest.Must(t, chromedp.Do(tab, chromedp.SendKeys("#search input", "k00000042\r")))
	await("found.textContent", "follower")

	for node := 1; node <= 6; node++ {
		press(fmt.Sprint("freeze node ", node))
	}
	await("found.textContent.match(/r\\d+silent/g)?.length", "3")
	await(isHotNow, "false")

	press("freeze member b", "freeze member c")
	await("figures.textContent", "unknown: no answer for")
	await(laneOfA+".at(-1)", "leaderless")

	// No member is left to which the page could move.
	press("freeze member a")
	await("members.textContent.match(/frozen/g)?.length", "3")
	await(laneOfA+".at(-1)", "unknown")
	await("found.textContent", "Nothing is known")
	press("revive member a")
	await(laneOfA, "unknown,")
}

func TestANewcomerFindsGatewaysAndRangesByClicking(t *testing.T) {
	addr := startDev(t)
	tab := openBrowser(t)
	await := func(script, part string) { t.Helper(); awaitIn(t, tab, script, part) }
	click := func(selector string) {
		t.Helper()
		await(fmt.Sprintf(`document.querySelector(%q).click() ?? "clicked"`, selector), "clicked")
	}
	press := func(label string) {
		t.Helper()
		click(fmt.Sprintf(`[aria-label="%s"]:not([hidden])`, label))
	}
	labtest.Await(t, func() error { return chromedp.Do(tab, chromedp.Navigate("http://"+addr)) })
	await("fleet.textContent", "The typical p99 wait is")
	await("slowest.textContent", "@")

	click("#busiest a")
	await(`/^range\d+from.*keys\/s[1-9]/.test(found.textContent)`, "true")

	click(".node")
	await("node.textContent", "Its ranges")
	press("kill node 1")
	await("node.textContent", "Its repair is done")
	await("warnings.textContent", "nothing waits for repair")
	await(`(link => (link.click(), found.textContent.includes(link.textContent.slice(6) + "from")))
		(document.querySelector("#decisions li:last-child a"))`, "true")

	labtest.Must(t, chromedp.Do(tab, chromedp.SendKeys("#search input", "k00000042/x&y\r")))
	await("found.textContent", "k00000042")
	press("kill member a")
	await("moved.textContent", "because member a stopped")
	await("search.elements.key.value", "k00000042/x&y")
	await("found.textContent", "k00000042")

	// A phone opens the page while no member leads.
	other, err := evaluate(tab, `served.textContent.includes("member b") ? "c" : "b"`)
	labtest.Must(t, err)
	press("kill member " + other)
	labtest.Must(t, chromedp.Do(tab, chromedp.EmulateViewport(360, 740), chromedp.Reload()))
	await("unled.hidden || unled.textContent", "Only the leader knows")
	await("warned.textContent", "no answer from")
	await("warned.scrollWidth <= warned.clientWidth", "true")
}
