package c37118source

import (
	"errors"
	"fmt"
	"net"
	"net/url"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/tomlfile"
	"github.com/phasordb/phasordb/series"
)

// maxDeviceTagCount leaves room for the tags that a configuration frame adds.
const maxDeviceTagCount = 32

// Device is one data stream to collect: a table of the device file, which
// docs/collect.md describes.
type Device struct {
	Name   string `toml:"name"`
	IDCode uint16 `toml:"id_code"`
	// Address receives the commands: tcp://HOST:PORT, udp://HOST:PORT, or empty for none.
	Address string `toml:"address"`
	// Listen, if set, is a local UDP address at which frames arrive.
	Listen string `toml:"listen"`
	// ConfigFrame is 3 to use CFG-3, and 2 or 0 to use CFG-2.
	ConfigFrame int               `toml:"config_frame"`
	Tags        map[string]string `toml:"tags"`
}

// LoadDevices reads and validates the TOML device file at path.
func LoadDevices(path string) ([]Device, error) {
	var file struct {
		Devices []Device `toml:"device"`
	}
	if err := tomlfile.Load("device file", path, &file, func() error { return validateDevices(file.Devices) }); err != nil {
		return nil, err
	}
	return file.Devices, nil
}

func validateDevices(devices []Device) error {
	if len(devices) == 0 {
		return errors.New("no [[device]] table")
	}
	type listenKey struct {
		address string
		idCode  uint16
	}
	names, listeners := map[string]bool{}, map[listenKey]bool{}
	for index, device := range devices {
		err, key := device.validate(), listenKey{device.Listen, device.IDCode}
		if names[device.Name] {
			err = errors.New("an earlier device has the same name")
		} else if device.Listen != "" && listeners[key] {
			err = fmt.Errorf("an earlier device has the same listen=%q and id_code=%d", device.Listen, device.IDCode)
		}
		if err != nil {
			return fmt.Errorf("device %d (name=%q): %w", index+1, device.Name, err)
		}
		names[device.Name], listeners[key] = true, true
	}
	return nil
}

func (d Device) validate() error {
	stream := series.Named(d.Name)
	stream.Tags = d.Tags
	switch {
	case d.Name == "" || len(d.Name) > series.MaxDeviceNameBytes:
		return fmt.Errorf("name has %d bytes, expected 1 to %d", len(d.Name), series.MaxDeviceNameBytes)
	case d.IDCode == 0:
		return errors.New("id_code is missing or 0, expected the IDCODE of the data stream")
	case d.ConfigFrame != 0 && d.ConfigFrame != 2 && d.ConfigFrame != 3:
		return fmt.Errorf("config_frame=%d, expected 2 or 3", d.ConfigFrame)
	case len(d.Tags) > maxDeviceTagCount:
		return fmt.Errorf("%d tags, limit is %d", len(d.Tags), maxDeviceTagCount)
	case d.Address == "" && d.Listen == "":
		return errors.New("address and listen are both missing")
	}
	if network, _ := d.splitAddress(); d.Address != "" && network == "" {
		return fmt.Errorf("address=%q, expected tcp://HOST:PORT or udp://HOST:PORT", d.Address)
	}
	if _, _, err := net.SplitHostPort(d.Listen); d.Listen != "" && err != nil {
		return fmt.Errorf("listen=%q, expected HOST:PORT", d.Listen)
	}
	return stream.Validate()
}

// hasSameSource reports whether other differs from d at most in its name and its tags.
func (d Device) hasSameSource(other Device) bool {
	return d.IDCode == other.IDCode && d.Address == other.Address && d.Listen == other.Listen && (d.ConfigFrame == 3) == (other.ConfigFrame == 3)
}

// splitAddress returns "tcp" or "udp" and HOST:PORT, or empty strings if Address has another form.
func (d Device) splitAddress() (network, hostPort string) {
	address, err := url.Parse(d.Address)
	if err != nil || address.Scheme != "tcp" && address.Scheme != "udp" || address.Hostname() == "" || address.Port() == "" {
		return "", ""
	}
	return address.Scheme, address.Host
}

// selectConfigFrame returns the type of configuration frame to use, and the command that requests it.
func (d Device) selectConfigFrame() (c37118.FrameType, c37118.Command) {
	if d.ConfigFrame == 3 {
		return c37118.TypeConfig3, c37118.CommandSendConfig3
	}
	return c37118.TypeConfig2, c37118.CommandSendConfig2
}
