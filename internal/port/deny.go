package port

import (
	"errors"
	"net/http"
)

// Deny refuses an action that its caller has no right to, and writes that to the audit log.
func Deny(w http.ResponseWriter, r *http.Request, why string) {
	HTTPActionOf(r).Denied(errors.New(why))
	http.Error(w, why, http.StatusForbidden)
}
