package coordinator

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/phasordb/phasordb/internal/access"
)

// EtcdConfig describes a member of the embedded config store. Addresses are host:port.
type EtcdConfig struct {
	Name          string
	DataDirectory string
	ClientListen  string
	PeerListen    string
	// Peers has the peer address of each member by name, this one included.
	Peers map[string]string
	// ElectionTimeout is the silence after which the members replace their leader.
	ElectionTimeout time.Duration
}

const etcdStopTimeout = 2 * time.Second

// startEtcd starts the member, and calls fail if it stops by itself.
func startEtcd(config EtcdConfig, policy access.Policy, fail func(error)) (stop func(), err error) {
	if config.Peers[config.Name] == "" {
		return nil, fmt.Errorf("--peers does not contain this coordinator's name %q", config.Name)
	}
	toURLs := func(address string) []url.URL { return []url.URL{{Scheme: peerScheme, Host: address}} }
	var peers []string
	for name, address := range config.Peers {
		peers = append(peers, name+"="+toURLs(address)[0].String())
	}
	settings := embed.NewConfig()
	settings.Name, settings.Dir = config.Name, config.DataDirectory
	settings.ListenClientUrls, settings.AdvertiseClientUrls = toURLs(config.ClientListen), toURLs(config.ClientListen)
	settings.ListenPeerUrls, settings.AdvertisePeerUrls = toURLs(config.PeerListen), toURLs(config.Peers[config.Name])
	settings.InitialCluster = strings.Join(peers, ",")
	settings.ElectionMs = uint(config.ElectionTimeout.Milliseconds())
	settings.TickMs = settings.ElectionMs / 10
	settings.AutoCompactionMode, settings.AutoCompactionRetention = embed.CompactorModePeriodic, "5m"
	settings.EnableGRPCGateway = false
	settings.LogLevel = "error"
	if err := secureEtcd(settings, policy); err != nil {
		return nil, err
	}
	member, err := embed.StartEtcd(settings)
	if err != nil {
		return nil, fmt.Errorf("start etcd member %q in %s: %w", config.Name, config.DataDirectory, err)
	}
	go func() {
		select {
		case err := <-member.Err():
			fail(errors.Join(errors.New("the etcd member failed"), err))
		case <-member.Server.StopNotify():
			fail(errors.New("the etcd member stopped"))
		}
	}()
	return func() {
		// Close transfers the leadership, and waits for peers that may be stopping too.
		closed := make(chan struct{})
		go func() {
			member.Close()
			close(closed)
		}()
		select {
		case <-closed:
		case <-time.After(etcdStopTimeout):
		}
	}, nil
}
