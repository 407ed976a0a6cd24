package tableimport

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTagTableVariants(t *testing.T) {
	expected := map[string]map[string]string{"a/V": {"kv": "13.8", "bay": "Süd, 1"}, "b/V": {"kv": "007"}}
	for name, variant := range map[string]struct {
		text    string
		options Options
	}{
		"plain":         {text: "name,kv,bay\na/V,13.8,\"Süd, 1\"\nb/V,007,\n"},
		"spreadsheet":   {text: "\ufeffAssets;;\r\n;;\r\nkv; Stream ;bay\r\n13.8;a/V;Süd, 1\r\n;;\r\n007;b/V\r\n"},
		"repeated rows": {text: "name\tkv\tbay\na/V\t13.8\nname\tkv\tbay\nb/V\t007\na/V\t13.8\tSüd, 1"},
		"decimal comma": {"name;kv;bay\na/V;13,8;S\xfcd, 1\nb/V;007;\n", Options{DecimalMark: ",", Encoding: "windows-1252"}},
	} {
		rows, err := ReadTagTable(strings.NewReader(variant.text), variant.options)
		require.NoError(t, err, name)
		actual := map[string]map[string]string{}
		for _, row := range rows {
			actual[row.Name] = row.Tags
		}
		require.Equal(t, expected, actual, name)
	}
}

func TestTagTableErrors(t *testing.T) {
	for text, expected := range map[string]string{
		"":                       `a column called "name"`,
		"signal,kv\na,1\n":       `a column called "name"`,
		"name,bay\na,\"\nb,\"\n": "line 2: the cell \"\\nb,\" is a ditto mark",
		"bay,name\n\",a\n\",b\n": "ditto mark",
		"name,bay,kv\na,\",\"\n": "ditto mark",
		"name,bay\na,\"\"\"\"\n": "ditto mark",
		"name;kv\na;132.790\n":   "groups thousands",
		"name;kv\na;1.234,5\n":   "--decimal-mark",
		"name,status_stream,Status Stream\na,b,c\n": "two columns",
		"name,kv\n":                 "no row follows",
		"name,kv,KV\na,1,2\n":       `line 1: the header has two columns called "KV"`,
		"name,kv\na,1\n\na,2\n":     `line 4: the tag "kv" of "a" is "2", but line 2 has "1"`,
		"name,kv\na,13,8\n":         `line 2: column 3 has the value "8"`,
		"name;kv\na;13,8\n":         "--decimal-mark",
		"name,kv\n,1\n":             `line 2: the column "name" is empty`,
		"name,kv\na,#N/A\n":         "line 2: column \"kv\" has the spreadsheet error",
		"name,bay\na,S\xfcd\n":      "--encoding",
		"name,bay\na,\"x\ny\"\n":    "line 2: invalid: tag value",
		"name,bay\na,\"x\nb,west\n": "line 2 has an unclosed quote",
	} {
		_, err := ReadTagTable(strings.NewReader(text), Options{})
		require.ErrorContains(t, err, expected, text)
	}
}

func TestTagValuesAreStoredAsQueriesReadThem(t *testing.T) {
	for _, test := range []struct{ title, cell, decimalMark, expected string }{
		{"kv", "132.790", ",", "132790"}, {"kv", "-1.234.567,5", ",", "-1234567.5"}, {"kv", "1 234,5", ",", "1234.5"}, {"kv", "132.790", ".", "132.790"},
		{"Nominal", "132,790.5", "", "132790.5"}, {"nominal", "132,790", ".", "132790"}, {"nominal", "132 790", ",", "132790"}, {"nominal", "132'790", "", "132790"},
		{"buses", "101,102", ".", "101,102"}, {"address", "192.168.100.200", ",", "192.168.100.200"}, {"version", "1.2", ",", "1.2"}, {"scale", "0.125", "", "0.125"},
		{"Side", "Secondary", "", "secondary"}, {"bay", "Line\u00a04", "", "Line 4"},
	} {
		rows, err := ReadTagTable(strings.NewReader("name;"+test.title+"\na;"+test.cell+"\n"), Options{DecimalMark: test.decimalMark})
		require.NoError(t, err, test)
		require.Equal(t, test.expected, rows[0].Tags[test.title], test)
	}
}
