package c37118source

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func loadDevicesFromText(t *testing.T, text string) ([]Device, error) {
	path := filepath.Join(t.TempDir(), "devices.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadDevices(path)
}

const validDevice = "[[device]]\nname = 'a'\nid_code = 7\naddress = 'tcp://127.0.0.1:4712'\n"

func TestDeviceFileSavedOnWindowsLoads(t *testing.T) {
	actual, err := loadDevicesFromText(t, "\uFEFF"+strings.ReplaceAll(validDevice+"config_frame = 3\ntags = { site = 'x' }\n", "\n", "\r\n"))
	expected := []Device{{Name: "a", IDCode: 7, Address: "tcp://127.0.0.1:4712", ConfigFrame: 3, Tags: map[string]string{"site": "x"}}}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("LoadDevices returned %+v and %v, expected %+v", actual, err, expected)
	}
}

func TestInvalidDeviceFileErrorNamesCause(t *testing.T) {
	listening := "[[device]]\nid_code = 7\nlisten = '127.0.0.1:4713'\nname = "
	for text, expected := range map[string]string{
		"":                                                 "no [[device]]",
		"[[device]\n":                                      "invalid TOML",
		validDevice + "idcode = 1\n":                       "idcode",
		validDevice + validDevice:                          "same name",
		validDevice + "config_frame = 1\n":                 "config_frame=1",
		validDevice + "listen = '4713'\n":                  "expected HOST:PORT",
		listening + "'a'\n" + listening + "'b'\n":          "same listen",
		"[[device]]\nname = 'a'\nid_code = 7\n":            "both missing",
		strings.Replace(validDevice, "id_code = 7", "", 1): "id_code is missing",
		strings.Replace(validDevice, "= 7", "= 70000", 1):  "70000",
		strings.Replace(validDevice, "tcp://", "", 1):      "expected tcp://HOST:PORT",
		strings.Replace(validDevice, "name = 'a'", "", 1):  "name has 0 bytes",
	} {
		if _, err := loadDevicesFromText(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("LoadDevices(%q) returned %v, expected an error with %q", text, err, expected)
		}
	}
}
