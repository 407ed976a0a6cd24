package c37118source

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// Options configures a Group. Every field is required.
type Options struct {
	Logger *slog.Logger
	// SilenceTimeout is the time without data after which a device is connected again.
	SilenceTimeout time.Duration
	// ConfirmationTimeout is how long the first frames of a connection wait for the answer to a second request for the configuration.
	ConfirmationTimeout time.Duration
	// Dial has the contract of (*net.Dialer).DialContext.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// RecordConfig, if not nil, receives each configuration that begins to apply, and returns its Decoder.Start.
	RecordConfig func(deviceName string, config *c37118.Config, frameTime int64) (start int64)
	// PrepareReceiver is called before a receiver gets any input. FinishReceivers follows the last input of those that Update removes.
	PrepareReceiver func(*Receiver)
	FinishReceivers func([]*Receiver)
}

// Group connects the receivers of a device file to the network. Only ListReceivers may be called concurrently with its other methods.
type Group struct {
	options   Options
	receivers atomic.Pointer[[]*Receiver]
	members   map[string]*member
	listeners map[string]*listener
}

// member is a device of a Group.
type member struct {
	*Receiver
	listener *listener // It is nil without Device.Listen.
	// stopSessions and sessions belong to runSessions.
	stopSessions context.CancelFunc
	sessions     sync.WaitGroup
}

// Change counts the devices that an update has affected.
type Change struct{ AddedCount, RemovedCount, ReconnectedCount int }

// NewGroup returns a group without devices.
func NewGroup(options Options) *Group {
	g := &Group{options: options}
	g.receivers.Store(new([]*Receiver))
	return g
}

// ListReceivers returns an element for each device. The result must not be modified.
func (g *Group) ListReceivers() []*Receiver { return *g.receivers.Load() }

// Update makes the group receive exactly devices. One that has changed at most its tags keeps its receiver and its connection.
// After an error, nothing has changed.
func (g *Group) Update(devices []Device) (change Change, _ error) {
	if err := validateDevices(devices); err != nil {
		return change, err
	}
	listeners, err := g.openListeners(devices)
	if err != nil {
		return change, err
	}
	members, receivers := map[string]*member{}, make([]*Receiver, len(devices))
	var added, removed []*member
	for index, device := range devices {
		m := g.members[device.Name]
		if m != nil && m.device.hasSameSource(device) {
			m.setTags(device.Tags)
		} else {
			if m != nil {
				change.ReconnectedCount++
			}
			m = g.newMember(device, listeners[device.Listen])
			added = append(added, m)
		}
		members[device.Name], receivers[index] = m, m.Receiver
	}
	for name, m := range g.members {
		if members[name] != m {
			removed = append(removed, m)
		}
	}
	g.stopMembers(removed, listeners)
	finished := make([]*Receiver, len(removed))
	for index, m := range removed {
		m.rejectHeldFrames()
		finished[index] = m.Receiver
	}
	g.options.FinishReceivers(finished)
	for _, m := range added {
		g.startMember(m)
	}
	for address, l := range listeners {
		if g.listeners[address] == nil {
			l.reader.Go(l.receiveDatagrams)
		}
	}
	g.members, g.listeners = members, listeners
	g.receivers.Store(&receivers)
	change.AddedCount, change.RemovedCount = len(added)-change.ReconnectedCount, len(removed)-change.ReconnectedCount
	return change, nil
}

// openListeners returns the listener of each address in devices, and opens those that the group lacks.
func (g *Group) openListeners(devices []Device) (map[string]*listener, error) {
	listeners := map[string]*listener{}
	for _, device := range devices {
		if device.Listen == "" || listeners[device.Listen] != nil {
			continue
		}
		if listeners[device.Listen] = g.listeners[device.Listen]; listeners[device.Listen] != nil {
			continue
		}
		opened, err := openListener(device)
		if err != nil {
			for address, l := range listeners {
				if l != g.listeners[address] {
					l.conn.Close()
				}
			}
			return nil, err
		}
		listeners[device.Listen] = opened
	}
	return listeners, nil
}

func (g *Group) newMember(device Device, l *listener) *member {
	m := &member{Receiver: newReceiver(device, g.options.Logger.With("device", device.Name)), listener: l}
	m.recordConfig = g.options.RecordConfig
	if device.Address != "" {
		m.matcher.confirmationTimeout = g.options.ConfirmationTimeout
	}
	return m
}

func (g *Group) startMember(m *member) {
	g.options.PrepareReceiver(m.Receiver)
	m.startSession(time.Now()) // Before the first datagram, because it invalidates a configuration that has arrived.
	if m.listener != nil {
		m.listener.addReceiver(m.Receiver)
	}
	var ctx context.Context
	ctx, m.stopSessions = context.WithCancel(context.Background())
	m.sessions.Go(func() { g.runSessions(ctx, m) })
}

// stopMembers ends the input of members, and closes the listeners that are not in remaining. It first reads what the closed sockets hold.
func (g *Group) stopMembers(members []*member, remaining map[string]*listener) {
	for _, m := range members {
		m.stopSessions()
	}
	for _, m := range members {
		m.sessions.Wait()
	}
	var closing sync.WaitGroup
	for address, l := range g.listeners {
		if remaining[address] == nil {
			closing.Go(l.close)
		}
	}
	closing.Wait()
	for _, m := range members {
		if m.listener != nil {
			m.listener.removeReceiver(m.Receiver)
		}
	}
}

// Close ends the input of all receivers. They remain listed, with their held frames.
func (g *Group) Close() {
	g.stopMembers(slices.Collect(maps.Values(g.members)), nil)
	g.members, g.listeners = nil, nil
}
