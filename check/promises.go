package main

import (
	_ "embed"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// This file turns the scenarios' findings into a verdict for each promise of PROMISES.md.

//go:embed PROMISES.md
var promisesFile string

// promise is one row of PROMISES.md.
type promise struct {
	number              int
	text, leftOut       string
	scenarios, findings []string
}

func readPromises() (promises []promise) {
	isSeparator := func(r rune) bool { return strings.ContainsRune("`, ", r) }
	for line := range strings.Lines(promisesFile) {
		cells := strings.Split(line, "|")
		if len(cells) != 9 {
			continue
		}
		number, err := strconv.Atoi(strings.TrimSpace(cells[1]))
		if err != nil {
			continue
		}
		p := promise{
			number:    number,
			text:      strings.TrimSpace(cells[2]),
			scenarios: strings.FieldsFunc(cells[5], isSeparator),
			findings:  strings.FieldsFunc(cells[6], isSeparator),
			leftOut:   strings.TrimSpace(cells[7]),
		}
		switch p.scenarios[0] {
		case "none":
			p.scenarios = nil
		case "all":
			p.scenarios = nil
			for _, s := range scenarios {
				p.scenarios = append(p.scenarios, s.name)
			}
		}
		promises = append(promises, p)
	}
	return promises
}

// signature is how a known bug shows: as one of some findings, in one scenario. If text is set, the
// finding must contain it. Another bug could show in the same way, so a match is only a hint,
// and excuses nothing. A bug that is fixed in part has signatures only for the part that is open.
type signature struct{ bug, scenario, findings, text string }

// signatures has only bugs that docs/known-issues.md lists.
var signatures []signature

// blame names the known bug that a finding looks like, or else the finding itself.
func blame(scenario string, f finding) string {
	for _, s := range signatures {
		isNamed := slices.Contains(strings.Fields(s.findings), f.Promise)
		if s.scenario == scenario && isNamed && strings.Contains(f.Text, s.text) {
			return fmt.Sprintf("%s (%s)", s.bug, bugStatus(s.bug))
		}
	}
	return fmt.Sprintf("%s in %s (UNKNOWN)", f.Promise, scenario)
}

func bugStatus(bug string) string {
	entry, _ := os.ReadFile(filepath.Join(*bugs, bug+".md"))
	_, status, _ := strings.Cut(string(entry), "**Status:** ")
	switch {
	case strings.HasPrefix(status, "open"):
		return "open"
	case strings.HasPrefix(status, "fixed in part"):
		return "open in part"
	case strings.HasPrefix(status, "fixed"):
		return "SAID TO BE FIXED"
	}
	return "not in the journal"
}

const (
	held       = "held"
	broken     = "broken"
	notChecked = "not checked"
)

// judge returns the promise's verdict, and its causes or its limits.
func (p promise) judge(results map[string]result) (verdict, remark string) {
	causes := map[string]bool{}
	var unfinished []string
	for _, name := range p.scenarios {
		for _, f := range results[name].Findings {
			if slices.Contains(p.findings, f.Promise) {
				causes[blame(name, f)] = true
			}
		}
		if !results[name].IsComplete {
			unfinished = append(unfinished, name)
		}
	}
	if len(causes) > 0 {
		return broken, strings.Join(slices.Sorted(maps.Keys(causes)), "; ")
	}
	if len(unfinished) == len(p.scenarios) {
		return notChecked, ""
	}
	var limits []string
	if p.leftOut != "" {
		limits = append(limits, "left out: "+p.leftOut)
	}
	if len(unfinished) > 0 && len(p.scenarios) < len(scenarios) {
		limits = append(limits, "not played to the end: "+strings.Join(unfinished, ", "))
	}
	return held, strings.Join(limits, "; ")
}

// describePromises returns a table in Markdown, for the journal. It then lists the causes of all
// findings, since some may belong to no promise that names their scenario.
func describePromises(results map[string]result) string {
	text := "| # | promise | verdict | cause, or limits |\n|---|---|---|---|\n"
	counts := map[string]int{}
	for _, p := range readPromises() {
		verdict, remark := p.judge(results)
		counts[verdict]++
		words := strings.Fields(strings.ReplaceAll(p.text, "`", ""))
		opening := strings.Join(words[:min(len(words), 8)], " ")
		text += fmt.Sprintf("| %d | %s … | %s | %s |\n", p.number, opening, verdict, remark)
	}
	text += fmt.Sprintf("\nPromises: %d held, %d broken, %d not checked.\n",
		counts[held], counts[broken], counts[notChecked])
	causes := map[string]int{}
	for name, r := range results {
		for _, f := range r.Findings {
			causes[blame(name, f)]++
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		text += fmt.Sprintf("%6d findings: %s\n", causes[cause], cause)
	}
	return text
}
