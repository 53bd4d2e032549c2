package pdapi

import (
	"net/http"
	"strings"
)

// keyPath is followed by a key, which may hold any bytes.
const keyPath = "/pd/api/v1/region/key/"

// KeepKeysInPaths wraps a ServeMux, which would take a key such as "." or "a//b" for an untidy
// path, and redirect the caller to the range of another key.
func KeepKeysInPaths(mux http.Handler) http.Handler {
	escape := strings.NewReplacer(".", "%2E", "/", "%2F")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if key, ok := strings.CutPrefix(r.URL.EscapedPath(), keyPath); ok {
			r = r.Clone(r.Context())
			r.URL.RawPath = keyPath + escape.Replace(key)
		}
		mux.ServeHTTP(w, r)
	})
}
