package catchuptest

import (
	"net/http"

	"meridian.example/meridian/client"
)

// IsRefusal reports whether err is the refusal that Transport repeats.
func IsRefusal(err error) bool {
	return client.GetStatusCode(err) == http.StatusServiceUnavailable && behindPattern.MatchString(err.Error())
}
