package adminserver

import (
	"net/http"
	"slices"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/dashboard"
	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/api/metrics"
	"github.com/ledgerline/meridian/internal/api/pdhttp"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

// routes is the whole API. Each line gives a path, the roles that may call it, and which member
// answers:
//
//   - here: the member that was asked, so the path works without a majority.
//   - atLeader: the leader. Another member forwards the request.
//   - withPlacement: the leader too, and the handler gets its range map and planner.
//
// A route's query parameters must also be listed in router/parameters.go, or they are refused.
func (s *Server) routes() []router.Route {
	route := router.NewRoute
	everyone := router.Everyone
	readers := router.Readers
	admins := router.Admins
	adminsAndMembers := []trust.Role{trust.Admin, trust.Member}
	here := func(do router.Answer) http.Handler { return do }
	atLeader := func(do router.Answer) http.Handler { return s.router.AtLeader(do) }
	withPlacement := s.router.WithPlacement

	own := []router.Route{
		// Probes and monitoring.
		route("GET /healthz", everyone, http.HandlerFunc(serveAlive)),
		route("GET /readyz", everyone, http.HandlerFunc(s.serveReady)),
		route("GET /metrics", everyone, s.metricsHandler()),
		route(metrics.ProfilesPattern, admins, http.HandlerFunc(metrics.Profiles)),

		// Health.
		route("GET /api/status", everyone, here(s.status)),
		route("GET /api/overview", readers, here(s.overview)),
		route("GET /api/links", readers, here(s.links)),
		route("GET "+gateways.Path, admins, here(s.gateways)),
		route("GET "+gateways.LocalPath, adminsAndMembers, http.HandlerFunc(s.localGateways)),
		route("GET /api/census", readers, withPlacement(s.serveCensus)),
		route("GET /api/takeover", readers, withPlacement(describeTakeover)),

		// The dashboard.
		route("GET /{$}", readers, http.HandlerFunc(dashboard.Page)),
		route("GET /dashboard/{file...}", readers, http.HandlerFunc(dashboard.Page)),
		route("GET /api/history", readers, here(s.recentHistory)),
		route("GET /api/digest", readers, here(s.digest)),
		route("GET /api/scene", readers, withPlacement(s.scene)),

		// Members.
		route("GET /api/group", readers, atLeader(s.status)),
		route("POST /api/handover", admins, atLeader(s.handover)),
		route("POST /api/prefer", admins, atLeader(s.durably(s.prefer))),
		route("POST /api/members", admins, atLeader(s.durably(s.addMember))),
		route("POST /api/members/{name}/remove", admins, atLeader(s.durably(s.removeMember))),
		route("POST "+admin.FinalizePath, admins, atLeader(s.durably(s.finalizeUpgrade))),

		// Founding, backup and recovery.
		route("POST "+admin.InitPath, admins, here(s.found)),
		route("POST "+admin.OriginPath, admins, here(s.found)),
		route("GET "+admin.OriginPath, readers, atLeader(s.origin)),
		route("POST /api/backup", admins, atLeader(s.backup)),
		route("POST /api/recover", adminsAndMembers, here(s.recoverGroup)),
		route("GET "+pdext.RecoveryInfoPath, adminsAndMembers, here(s.recoveryInfo)),

		// Storage nodes.
		route("GET /api/nodes", readers, withPlacement(listNodes)),
		route("GET /api/nodes/{id}", readers, withPlacement(explainNode)),
		route("GET /api/drain", readers, withPlacement(estimateDrain)),
		route("POST /api/drain", admins, withPlacement(onNodes(drain))),
		route("POST /api/undrain", admins, withPlacement(onNodes(undrain))),
		route("POST /api/maintenance", admins, withPlacement(onNodes(maintain))),
		route("POST /api/nodes/{id}/remove", admins, withPlacement(removeNode)),
		route("POST /api/nodes/remove", admins, withPlacement(removeNodes)),

		// Ranges.
		route("GET /api/ranges", readers, withPlacement(s.listRanges)),
		route("GET /api/ranges/{id}", readers, withPlacement(s.explainRange)),
		route("GET /api/hot", readers, withPlacement(listHot)),
		route("POST /api/ranges/purge", admins, withPlacement(purgeRoutes)),
		route("POST /api/ranges/recover", admins, withPlacement(s.recoverRanges)),

		// Moves.
		route("GET /api/explain", readers, withPlacement(explainCluster)),
		route("GET /api/moves", readers, withPlacement(listMoves)),
		route("POST /api/moves", admins, withPlacement(requestMove)),
		route("POST /api/ranges/{id}/cancel", admins, withPlacement(cancelMove)),
		route("POST /api/ranges/split", admins, withPlacement(splitRanges)),
		route("GET /api/spreads", readers, withPlacement(s.listSpreads)),
		route("POST /api/spreads", admins, withPlacement(s.putSpread)),
		route("POST /api/spreads/remove", admins, withPlacement(s.removeSpread)),

		// The placement policy.
		route("GET /api/rules", readers, withPlacement(onceSaved(query.FromPolicy(rulesOf)))),
		route("POST /api/rules", admins, withPlacement(protecting(changing(putRule, rulesOf)))),
		route("POST /api/rules/remove", admins,
			withPlacement(protecting(changing(removeRule, rulesOf)))),
		route("GET /api/settings", readers, withPlacement(query.FromPolicy(settingsOf))),
		route("POST /api/settings", admins, withPlacement(changing(putSettings, settingsOf))),
		route("POST /api/pause", admins, withPlacement(protecting(changing(pause, pauseOf)))),
		route("POST /api/resume", admins, withPlacement(changing(resume, pauseOf))),
		route("POST /api/resume/deletions", admins, withPlacement(resumeDeletions)),

		// Garbage collection.
		route("GET /api/gc", readers, withPlacement(onceSaved(describeGC))),
		route("POST /api/gc", admins, withPlacement(changeGC)),
		route("POST /api/gc/hold", admins, withPlacement(s.holdGC)),
		route("POST /api/gc/release", admins, withPlacement(releaseGC)),

		// Certificates.
		route("GET /api/revoked", readers, atLeader(s.revoked)),
		route("GET "+admin.EndorsersPath, admins, atLeader(s.endorsers)),
		route("POST /api/revoke", admins, atLeader(s.revoke)),
	}
	return slices.Concat(own, s.pdWriteRoutes(),
		pdhttp.Routes(s.router, s.member, s.placement, s.dialer.Identity))
}
