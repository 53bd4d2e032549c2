package main

import "strings"

// introducePeers tells each job that shares a build of mutants which others do. They are those of
// its directory, since one test binary must list all their mutants.
func introducePeers(jobs []job) {
	namesIn := map[string][]string{}
	for _, j := range jobs {
		if j.sharesMutants {
			namesIn[j.dir] = append(namesIn[j.dir], j.name)
		}
	}
	for i, j := range jobs {
		// A build with peers is kept until the run ends, which a lone test has no use for.
		if names := namesIn[j.dir]; j.sharesMutants && len(names) > 1 {
			jobs[i].peers = "^(" + strings.Join(names, "|") + ")$"
		}
	}
}
