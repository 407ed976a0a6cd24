package etcdmember

import (
	"net/netip"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/process/access"
)

func TestSettingsBindToResolvedAddressesAndAdvertiseHostNames(t *testing.T) {
	settings, err := newSettings(t.Context(), Config{Name: "a", DataDirectory: t.TempDir(), ClientListen: "localhost:8379", PeerListen: "localhost:8380",
		Peers: map[string]string{"a": "localhost:8380"}, ElectionTimeout: time.Second}, access.Policy{})
	if err != nil {
		t.Fatal(err)
	}
	for _, address := range []string{settings.ListenClientUrls[0].Host, settings.ListenPeerUrls[0].Host} {
		if _, err := netip.ParseAddrPort(address); err != nil {
			t.Errorf("listen address %q is not an IP address and a port: %v", address, err)
		}
	}
	if actual, expected := settings.AdvertiseClientUrls[0].Host, "localhost:8379"; actual != expected {
		t.Errorf("advertised client address is %q, expected %q", actual, expected)
	}
}
