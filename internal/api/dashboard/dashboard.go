// Package dashboard is the web page that every member serves at /, and the last ten minutes of
// history that the page opens with. The page is plain JavaScript modules, with uPlot for its
// charts. It has no build step, and fetches nothing from other sites.
package dashboard

import (
	"embed"
	"net/http"
	"path"
)

//go:embed page
var files embed.FS

// policy is the page's Content-Security-Policy. The page may load only its own files. It may
// connect anywhere, because it has to find another member when its own dies.
const policy = "default-src 'self'; connect-src *; frame-ancestors 'none'; base-uri 'none'; " +
	"form-action 'none'"

// Page serves the page at /, and its parts at /dashboard/{file...}.
func Page(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, files, path.Join("page", path.Clean("/"+r.PathValue("file"))))
}
