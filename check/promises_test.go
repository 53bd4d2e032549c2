package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// findingsInSource returns the name of every finding that the check can make.
func findingsInSource(t *testing.T) (names []string) {
	files, _ := filepath.Glob("*.go")
	name := regexp.MustCompile(`"((?:P\d|live|timing|security|api|state)/[\w-]+)"`)
	for _, file := range files {
		if strings.HasPrefix(file, "promises") {
			continue
		}
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range name.FindAllStringSubmatch(string(source), -1) {
			names = append(names, match[1])
		}
	}
	return names
}

func TestThePromisesAndTheCheckNameEachOther(t *testing.T) {
	known := findingsInSource(t)
	for _, s := range scenarios {
		known = append(known, s.name)
	}
	var named []string
	for i, p := range readPromises() {
		if p.number != i+1 {
			t.Fatalf("row %d of PROMISES.md has the number %d", i+1, p.number)
		}
		if (len(p.scenarios) == 0) != (len(p.findings) == 0) {
			t.Errorf("promise %d needs both scenarios and findings, or neither", p.number)
		}
		named = slices.Concat(named, p.scenarios, p.findings)
	}
	for _, name := range known {
		if !slices.Contains(named, name) {
			t.Errorf("no promise names %s", name)
		}
	}
	for _, s := range signatures {
		named = append(append(named, s.scenario), strings.Fields(s.findings)...)
	}
	for _, name := range named {
		if !slices.Contains(known, name) {
			t.Errorf("%s is neither a scenario nor a finding", name)
		}
	}
}

func TestAPromiseHoldsOnlyIfOneOfItsScenariosEnded(t *testing.T) {
	defer func(listed []signature) { signatures = listed }(signatures)
	signatures = []signature{{"early-repair", "slow-survivor", "P6/placed", "beside a slow one"}}
	p := promise{scenarios: []string{"slow-survivor"}, findings: []string{"P6/placed"}}
	wrong := func(text string) result {
		return result{Findings: []finding{{Promise: "P6/placed", Text: text}}}
	}
	for name, c := range map[string]struct {
		result          result
		verdict, remark string
	}{
		"ended":       {result{IsComplete: true}, held, ""},
		"abandoned":   {result{Findings: []finding{{Promise: "harness"}}}, notChecked, ""},
		"a known bug": {wrong("beside a slow one"), broken, "early-repair"},
		"another bug": {wrong("beside none"), broken, "UNKNOWN"},
	} {
		verdict, remark := p.judge(map[string]result{"slow-survivor": c.result, "gc": wrong("")})
		if verdict != c.verdict || !strings.Contains(remark, c.remark) {
			t.Errorf("%s: the verdict is %s: %s", name, verdict, remark)
		}
	}
}
