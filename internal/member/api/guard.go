package api

import (
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"meridian.example/meridian/ledger"
)

// guard decides who may send a request.
type guard struct {
	allowsRemote bool
	getTokens    func() map[string]Permission
}

// setSecurityHeaders forbids caching a response, and using it from another origin.
// The console replaces the content security policy with its own.
func setSecurityHeaders(header http.Header) {
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Referrer-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
}

// checkSource refuses requests from other machines and from other web origins.
func (g *guard) checkSource(r *http.Request) error {
	if !g.allowsRemote {
		if !isLoopbackHost(r.RemoteAddr) {
			return newError(http.StatusForbidden, "peer address %q is not loopback, and remote access is disabled", r.RemoteAddr)
		}
		// After DNS rebinding a page is same-origin, but Host still has its domain.
		if !isLoopbackHost(r.Host) {
			return newError(http.StatusForbidden, "header Host is %.100q, expected localhost or a loopback address", r.Host)
		}
	}
	// http.CrossOriginProtection admits every GET request, whose duration a page could measure.
	site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin")
	isSiteAllowed := site == "" || site == "none" || site == "same-origin"
	isOriginAllowed := origin == "" || origin == "http://"+r.Host || origin == "https://"+r.Host
	if !isSiteAllowed || !isOriginAllowed {
		return newError(http.StatusForbidden, "cross-origin requests are refused (Origin %.100q, Sec-Fetch-Site %.20q)", origin, site)
	}
	return nil
}

// isLoopbackHost reports whether host, with an optional port, is localhost or a
// loopback address. It never resolves a name.
func isLoopbackHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	address, err := netip.ParseAddr(name)
	return strings.EqualFold(name, "localhost") || (err == nil && address.IsLoopback())
}

// Permission is a set of rights that a token grants.
type Permission uint8

// The rights of a token. Each includes status and health.
const (
	// PermissionMetrics reads the metrics that do not depend on what the member sends or receives.
	PermissionMetrics Permission = 1 << iota
	// PermissionRead reads records, blocks, proofs and all metrics.
	PermissionRead
	// PermissionPost submits and cancels, and reads the roster and the state of a known ID.
	PermissionPost
	// permissionOwner signs a statement with the member's key, shares records, and dismisses a loss.
	permissionOwner
	// PermissionAll is the set of all rights.
	PermissionAll = PermissionMetrics | PermissionRead | PermissionPost | permissionOwner
)

// findPermissions returns the rights of the request's token. It compares digests in
// constant time, which also hides the tokens' lengths.
func (g *guard) findPermissions(r *http.Request) (granted Permission) {
	if forwarded, isForwarded := r.Context().Value(forwardedKey{}).(Permission); isForwarded {
		return forwarded
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || strings.TrimSpace(token) == "" {
		return 0
	}
	digest := hashToken(strings.TrimSpace(token))
	for known, permissions := range g.getTokens() {
		knownDigest := hashToken(known)
		granted |= permissions * Permission(subtle.ConstantTimeCompare(digest[:], knownDigest[:]))
	}
	return granted
}

// maySeeActivity reports whether a response may depend on what the member sends or receives.
func (g *guard) maySeeActivity(r *request) bool {
	return g.findPermissions(r.Request.Request)&^PermissionMetrics != 0
}

// checkToken requires one of permissions, unless that is empty.
func (g *guard) checkToken(r *http.Request, permissions Permission) error {
	switch granted := g.findPermissions(r); {
	case permissions == 0:
	case granted == 0:
		return newError(http.StatusUnauthorized, "header Authorization must be Bearer TOKEN, with the content of one of the node's token files")
	case granted&permissions == 0:
		return newError(http.StatusForbidden, "the token does not permit %s %s; that of api_token_file permits everything", r.Method, r.Pattern)
	}
	return nil
}

func hashToken(token string) ledger.Hash {
	return ledger.ComputeHash("api/token", []byte(token))
}
