package publisher

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/tomlfile"
	"github.com/phasordb/phasordb/internal/selection"
)

const (
	defaultListenAddress = "127.0.0.1:4712"
	defaultWait          = "500ms"
	maxWait              = 30 * time.Second
	maxRate              = 240
)

// Output is one data stream to send: a table of the output file, which docs/publish.md describes.
type Output struct {
	IDCode uint16 `toml:"id_code"`
	Listen string `toml:"listen"`
	// Allow has the addresses and networks of the receivers. If it is empty, they must be on this machine.
	Allow []string `toml:"allow"`
	// Rate is in frames each second.
	Rate int    `toml:"rate"`
	Wait string `toml:"wait"`
	// ConfigFrame is 3 if the receivers use CFG-3, so that the configuration need not fit a CFG-2 frame.
	ConfigFrame int `toml:"config_frame"`
	selection.Selection

	wait            time.Duration
	allowedNetworks []netip.Prefix
}

// LoadOutputs reads and validates the TOML output file at path.
func LoadOutputs(path string) ([]Output, error) {
	var file struct {
		Outputs []Output `toml:"output"`
	}
	err := tomlfile.Load("output file", path, &file, func() error { return parseOutputs(file.Outputs) })
	return file.Outputs, err
}

func parseOutputs(outputs []Output) error {
	if len(outputs) == 0 {
		return errors.New("no [[output]] table")
	}
	for index := range outputs {
		output := &outputs[index]
		err := output.parseFields()
		if slices.ContainsFunc(outputs[:index], func(other Output) bool { return other.Listen == output.Listen && other.IDCode == output.IDCode }) {
			err = fmt.Errorf("an earlier output has the same listen=%q and id_code", output.Listen)
		}
		if err != nil {
			return output.describeError(index, err)
		}
	}
	return nil
}

func (o *Output) describeError(index int, err error) error {
	return fmt.Errorf("output %d (id_code=%d): %w", index+1, o.IDCode, err)
}

// parseFields validates o, and sets its defaults and its unexported fields.
func (o *Output) parseFields() (err error) {
	o.Listen = cmp.Or(o.Listen, defaultListenAddress)
	address, addressError := net.ResolveTCPAddr("tcp", o.Listen)
	switch {
	case o.IDCode == 0 || o.IDCode == math.MaxUint16:
		return errors.New("id_code is missing or reserved, expected 1 to 65534")
	case o.Rate < 1 || o.Rate > maxRate:
		return fmt.Errorf("rate=%d, expected 1 to %d frames each second", o.Rate, maxRate)
	case o.ConfigFrame != 0 && o.ConfigFrame != 2 && o.ConfigFrame != 3:
		return fmt.Errorf("config_frame=%d, expected 2 or 3", o.ConfigFrame)
	case o.IsEmpty():
		return errors.New(`prefixes and tags are both missing; prefixes = [""] selects all streams`)
	case addressError != nil:
		return fmt.Errorf("listen=%q, expected HOST:PORT: %w", o.Listen, addressError)
	case !address.IP.IsLoopback() && len(o.Allow) == 0:
		return fmt.Errorf("listen=%q is not a loopback address, and the protocol has no authentication; list the receivers' addresses in allow", o.Listen)
	}
	for _, text := range o.Allow {
		network, err := parseNetwork(text)
		if err != nil {
			return fmt.Errorf("allow has %q, expected an IP address, or a network such as 10.1.0.0/24", text)
		}
		o.allowedNetworks = append(o.allowedNetworks, network)
	}
	o.wait, err = tomlfile.ParseDuration("wait", cmp.Or(o.Wait, defaultWait), maxWait)
	return err
}

func parseNetwork(text string) (netip.Prefix, error) {
	if strings.Contains(text, "/") {
		return netip.ParsePrefix(text)
	}
	address, err := netip.ParseAddr(text)
	return netip.PrefixFrom(address, address.BitLen()), err
}

func (o *Output) allowsReceiver(address netip.Addr) bool {
	if len(o.allowedNetworks) == 0 {
		return address.IsLoopback()
	}
	return slices.ContainsFunc(o.allowedNetworks, func(network netip.Prefix) bool { return network.Contains(address) })
}
