package link

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	// namespaceVariable holds the identity of the namespace that EnterPrivateNamespace created.
	namespaceVariable = "PHASORBENCH_NETWORK_NAMESPACE"
	namespacePath     = "/proc/thread-self/ns/net"
	tunPath           = "/dev/net/tun"
	settingsDirectory = "/proc/sys/net/ipv4/"
	// deviceQueuePackets keeps a delay of this process from causing loss.
	deviceQueuePackets = 1 << 14
	// The delivery of a packet runs the receiver's network stack, so a link has a queue for each processorsPerQueue.
	processorsPerQueue = 8
)

var (
	lastMark           atomic.Uint32
	isMachineDedicated atomic.Bool
)

func isInPrivateNamespace() bool {
	namespace, err := os.Readlink(namespacePath)
	return err == nil && namespace == os.Getenv(namespaceVariable)
}

// EnterPrivateNamespace executes this program again, from its start, in a new
// network namespace that has only a loopback device. There it returns nil.
func EnterPrivateNamespace() error {
	if isInPrivateNamespace() {
		return configureNamespace()
	}
	if _, err := exec.LookPath("ip"); err != nil {
		return fmt.Errorf("a link fault needs the ip command of iproute2: %w", err)
	}
	failure := make(chan error)
	go func() {
		runtime.LockOSThread() // After a failure, the thread and its namespace end with the goroutine.
		failure <- executeInNewNamespace()
	}()
	return fmt.Errorf("a link fault needs permission to create a network namespace: %w", <-failure)
}

func executeInNewNamespace() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	namespace, err := os.Readlink(namespacePath)
	if err != nil {
		return err
	}
	if err := os.Setenv(namespaceVariable, namespace); err != nil {
		return err
	}
	return unix.Exec(program, os.Args, os.Environ())
}

var configureNamespace = sync.OnceValue(func() error {
	if err := runIPCommands(fmt.Sprintf("link set lo up mtu %d", mtuBytes)); err != nil {
		return err
	}
	return prepareRouting()
})

// UseLargePackets gives the private namespace the usual MTU of a loopback device. That saves CPU time if no link loses packets.
func UseLargePackets() error {
	if err := CheckSupport(); err != nil {
		return err
	}
	return runIPCommands(fmt.Sprintf("link set lo mtu %d", maxPacketBytes))
}

// prepareRouting lets the rules of Open take precedence over the delivery to local addresses.
func prepareRouting() error {
	// Early demultiplexing delivers a packet of an established connection without a route lookup.
	if err := writeSetting("ip_early_demux", "0"); err != nil {
		return err
	}
	firstRule, err := exec.Command("ip", "rule", "show", "pref", "0").Output()
	if err != nil || len(firstRule) == 0 {
		return err
	}
	return runIPCommands("rule add pref 2 lookup local", "rule del pref 0")
}

func writeSetting(name, value string) error {
	return os.WriteFile(settingsDirectory+name, []byte(value), 0)
}

// DedicateMachine permits links for the packets that this machine exchanges through address, outside a
// private namespace. Until restore, the device with that address forwards packets, so that they can reach a link.
func DedicateMachine(address netip.Addr) (restore func() error, err error) {
	listing, err := exec.Command("ip", "-oneline", "address", "show", "to", address.String()).Output()
	if err != nil {
		return nil, fmt.Errorf("find the device with address=%s: %w", address, err)
	}
	fields := strings.Fields(string(listing))
	if len(fields) < 2 {
		return nil, fmt.Errorf("no device of this machine has address=%s", address)
	}
	setting := "conf/" + fields[1] + "/forwarding"
	original, err := os.ReadFile(settingsDirectory + setting)
	if err != nil {
		return nil, err
	}
	if err := prepareRouting(); err != nil {
		return nil, err
	}
	isMachineDedicated.Store(true)
	return func() error { return writeSetting(setting, string(original)) }, writeSetting(setting, "1")
}

func runIPCommands(commands ...string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run ip %q: %w: %s", commands, err, output)
	}
	return nil
}

// CheckSupport returns an error if Open cannot work in this process.
func CheckSupport() error {
	if !isInPrivateNamespace() && !isMachineDedicated.Load() {
		return errors.New("a link fault needs a private network namespace")
	}
	if err := unix.Access(tunPath, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("a link fault needs %s: %w", tunPath, err)
	}
	return nil
}

// Open creates one direction of a link, which carries the packets that have
// mark. They arrive from a device whose group is mark, and a later link has a higher one.
// closeLink delivers the packets in flight, and then removes the link.
func Open(config workload.Link, seed uint64) (mark uint32, closeLink func() error, err error) {
	if err := CheckSupport(); err != nil {
		return 0, nil, err
	}
	mark = lastMark.Add(1)
	name := fmt.Sprintf("link%d", mark)
	var queues []*os.File
	closeQueues := func() {
		for _, queue := range queues {
			_ = queue.Close()
		}
	}
	queueCount := max(runtime.NumCPU()/processorsPerQueue, 1)
	for range queueCount {
		queue, err := openQueue(name)
		if err != nil {
			closeQueues()
			return 0, nil, fmt.Errorf("create TUN device %s: %w", name, err)
		}
		queues = append(queues, queue)
	}
	if err := routeMarkedPackets(name, mark); err != nil {
		closeQueues()
		return 0, nil, err
	}
	direction := shaper{config: config, random: rand.New(rand.NewPCG(seed, uint64(mark)))}
	var forwarders errgroup.Group
	for _, queue := range queues {
		forwarders.Go(func() error {
			if err := direction.forwardPackets(queue); !errors.Is(err, os.ErrDeadlineExceeded) {
				return err
			}
			return nil
		})
	}
	return mark, func() error {
		defer closeQueues()
		ruleError := runIPCommands(fmt.Sprintf("rule del fwmark %d", mark))
		for _, queue := range queues {
			if err := queue.SetReadDeadline(time.Now()); err != nil {
				return err
			}
		}
		return errors.Join(forwarders.Wait(), ruleError)
	}, nil
}

// openQueue adds a queue to a TUN device, which the kernel removes with its routes when the last one is closed.
// The packets of one connection use one queue, so they keep their order.
func openQueue(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	descriptor, err := unix.Open(tunPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

func routeMarkedPackets(deviceName string, mark uint32) error {
	// By default, only the loopback device carries packets between loopback addresses.
	for setting, value := range map[string]string{
		deviceName + "/route_localnet": "1", deviceName + "/accept_local": "1",
		deviceName + "/rp_filter": "0", "all/rp_filter": "0", deviceName + "/forwarding": "1",
	} {
		if err := writeSetting("conf/"+setting, value); err != nil {
			return err
		}
	}
	table := unix.RT_TABLE_LOCAL + mark // Above the reserved tables.
	return runIPCommands(
		fmt.Sprintf("link set %s up mtu %d txqueuelen %d group %d", deviceName, maxPacketBytes, deviceQueuePackets, mark),
		fmt.Sprintf("route add default dev %s table %d", deviceName, table),
		fmt.Sprintf("rule add pref 1 fwmark %d lookup %d", mark, table))
}
