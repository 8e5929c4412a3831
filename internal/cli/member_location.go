package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
)

const (
	configVariable    = "MERIDIAN_CONFIG"
	urlVariable       = "MERIDIAN_URL"
	tokenFileVariable = "MERIDIAN_TOKEN_FILE"
	caFileVariable    = "MERIDIAN_CA_FILE"

	maxCertificateFileSize = 4 << 20
	completionTimeout      = 2 * time.Second
)

// nodeLocation is the flags that select a member node.
type nodeLocation struct {
	configPath, url, tokenPath, caPath string
	// certificatePath is the node's own certificate, from its settings.
	certificatePath string
}

func addNodeFlags(command *cobra.Command) *nodeLocation {
	l := new(nodeLocation)
	command.Flags().StringVar(&l.configPath, "config", "", "TOML settings `FILE` of the member node")
	command.Flags().StringVar(&l.url, "url", "", "`URL` of the member node's API")
	command.Flags().StringVar(&l.tokenPath, "token-file", "", "`FILE` with the API token")
	command.Flags().StringVar(&l.caPath, "ca-file", "", "PEM `FILE` of the authorities for an https URL (default: $"+caFileVariable+", or the system's)")
	command.MarkFlagsMutuallyExclusive("config", "url")
	cobra.CheckErr(command.MarkFlagFilename("config", "toml"))
	return l
}

// resolveDefaults sets url and tokenPath. The token of a settings file is used only
// with the address in that file.
func (l *nodeLocation) resolveDefaults() error {
	if l.configPath == "" && l.url == "" {
		l.configPath, l.url = os.Getenv(configVariable), os.Getenv(urlVariable)
	}
	switch {
	case l.configPath == "" && l.url == "":
		return fmt.Errorf("no node is selected: pass --config member.toml, or --url and --token-file, or set %s", configVariable)
	case l.configPath != "" && l.url != "":
		return fmt.Errorf("both %s and %s are set: unset one, or pass --config or --url", configVariable, urlVariable)
	case l.url != "":
		l.tokenPath, l.caPath = cmp.Or(l.tokenPath, os.Getenv(tokenFileVariable)), cmp.Or(l.caPath, os.Getenv(caFileVariable))
		if l.tokenPath == "" {
			return fmt.Errorf("the node at %s needs a token: pass --token-file or set %s", l.url, tokenFileVariable)
		}
		return nil
	}
	settings, err := config.LoadMemberSettings(l.configPath)
	if err != nil {
		return err
	}
	host, port, err := net.SplitHostPort(settings.APIAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	scheme := "http://"
	if settings.APITLSCertificateFile != "" {
		scheme, l.certificatePath = "https://", settings.APITLSCertificateFile
	}
	l.url, l.tokenPath = scheme+net.JoinHostPort(host, port), cmp.Or(l.tokenPath, settings.APITokenFile)
	return err
}

func (l *nodeLocation) newClient() (*client.Client, error) {
	if err := l.resolveDefaults(); err != nil {
		return nil, err
	}
	token, err := config.ReadToken(l.tokenPath)
	if err != nil {
		return nil, fmt.Errorf("read the API token: %w", err)
	}
	nodeClient, err := client.New(l.url, token)
	if err != nil {
		return nil, err
	}
	return nodeClient, l.configureTLS(nodeClient)
}

// readCertificates returns all certificates of a PEM file, and the encoding of the first.
func readCertificates(path string) (_ *x509.CertPool, first []byte, _ error) {
	text, err := config.ReadTextFile(path, maxCertificateFileSize)
	if err != nil {
		return nil, nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	leaf, remainder := pem.Decode(text)
	for leaf.Type != "CERTIFICATE" {
		leaf, remainder = pem.Decode(remainder)
	}
	return pool, leaf.Bytes, nil
}

func (l *nodeLocation) configureTLS(nodeClient *client.Client) error {
	path := cmp.Or(l.certificatePath, l.caPath)
	if path == "" {
		return nil
	}
	roots, initialLeaf, err := readCertificates(path)
	if err != nil {
		return err
	}
	if l.certificatePath == "" {
		nodeClient.SetRootCertificates(roots)
		return nil
	}
	// The node's certificate need not name the address on which it listens, so exactly that
	// certificate is required in place of a name. It can be renewed while the command runs.
	nodeClient.HTTPClient.Transport = &http.Transport{TLSClientConfig: &tls.Config{
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if bytes.Equal(state.PeerCertificates[0].Raw, initialLeaf) {
				return nil
			}
			_, leaf, err := readCertificates(path)
			if err == nil && !bytes.Equal(state.PeerCertificates[0].Raw, leaf) {
				return fmt.Errorf("the server's certificate differs from %s", path)
			}
			return err
		},
	}}
	return nil
}

// completeRecipients completes the last name of a comma-separated list.
func (l *nodeLocation) completeRecipients(command *cobra.Command, _ []string, text string) (completions []string, _ cobra.ShellCompDirective) {
	nodeClient, err := l.newClient()
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer nodeClient.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	nodeClient.AllowsStaleReads = true
	members, _ := nodeClient.ListMembers(ctx) // An unreachable node completes nothing.
	prefix := text[:strings.LastIndex(text, ",")+1]
	for _, member := range members {
		if !member.IsRevoked && strings.HasPrefix(prefix+member.Name, text) && !slices.Contains(strings.Split(prefix, ","), member.Name) {
			completions = append(completions, prefix+member.Name)
		}
	}
	return completions, cobra.ShellCompDirectiveNoFileComp
}

// formatConfigExport returns the shell command that selects the node with the settings
// file at path.
func formatConfigExport(path string) string {
	if regexp.MustCompile(`[^\w./-]`).MatchString(path) {
		path = "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
	}
	return "export " + configVariable + "=" + path
}
