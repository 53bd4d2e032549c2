// Package dashboard is the page that every member serves at /, and the few minutes of history that it opens with.
// The page is plain modules, with uPlot for its charts: nothing is built, and nothing is fetched from elsewhere.
package dashboard

import (
	"embed"
	"net/http"
	"path"
)

//go:embed page
var files embed.FS

// policy lets the page load only its own files. It may call elsewhere, to find another member when its own dies.
const policy = "default-src 'self'; connect-src *; frame-ancestors 'none'; base-uri 'none'; form-action 'none'"

// Page serves the page at /, and its parts at /dashboard/{file...}.
func Page(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, files, path.Join("page", path.Clean("/"+r.PathValue("file"))))
}
