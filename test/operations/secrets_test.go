package operations

import (
	"crypto/rand"
	"net/http"
	"os"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// expectReplacedToken requires that a new token applies at once, and that an unsafe one raises an alarm.
func (d *deployment) expectReplacedToken(name string) {
	n, path := d.nodes[name], name+"/api.token"
	previousClient := n.client
	n.token = rand.Text()
	d.writeFile(path, n.token)
	n.client = must.Get(client.New("http://"+n.httpAddress, n.token))
	_, err := n.client.GetHealth(d.Context())
	d.requireSuccess(err)
	_, err = previousClient.GetHealth(d.Context())
	testutil.RequireEqual(d, "status with the previous token", client.GetStatusCode(err), http.StatusUnauthorized)

	d.requireSuccess(os.Chmod(d.getPath(path), 0o644))
	d.writeFile(path, rand.Text())
	d.waitForAlarm("secret_file", true, name)
	d.waitForLogText("gives every user access", name)
	d.writeFile(path, n.token)
	d.requireSuccess(os.Chmod(d.getPath(path), 0o600))
	d.waitForAlarm("secret_file", false, name)
}
