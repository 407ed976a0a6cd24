// Package csvw stores the units and tags of the columns of a CSV file in a metadata file of the W3C's CSV on the Web.
// A unit in the CSV file itself would change its column names, or add a row that other programs read as data.
package csvw

import (
	"fmt"
	"io"
	"net/url"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// PathSuffix follows the path of a CSV file in that of its metadata.
const PathSuffix = "-metadata.json"

const (
	maxMetadataBytes = 16 << 20
	creator          = "PhasorDB"
)

// Column describes a column by the cell of its header.
type Column struct {
	Title string `json:"titles"`
	Unit  string `json:"schema:unitText,omitempty"`
	// Tags holds the other tags that define what the values mean.
	Tags map[string]string `json:"phasordb:tags,omitempty"`
}

type metadata struct {
	Context any    `json:"@context"`
	URL     string `json:"url"`
	Creator any    `json:"dc:creator"`
	Schema  struct {
		Columns []Column `json:"columns"`
	} `json:"tableSchema"`
}

// WriteMetadata writes the metadata of the CSV file at csvPath. columns must list all of its columns, in order.
func WriteMetadata(output io.Writer, csvPath string, columns []Column) error {
	content := metadata{Context: "http://www.w3.org/ns/csvw", URL: url.PathEscape(filepath.Base(csvPath)), Creator: creator}
	content.Schema.Columns = columns
	return json.MarshalWrite(output, content, jsontext.Multiline(true), json.Deterministic(true))
}

// ReadColumns returns the columns of a metadata file, and whether WriteMetadata wrote it.
func ReadColumns(input io.Reader) (_ []Column, isExport bool, _ error) {
	var content metadata
	if err := json.UnmarshalRead(io.LimitReader(input, maxMetadataBytes), &content); err != nil {
		return nil, false, fmt.Errorf("expected at most %d bytes of CSV metadata, with one title for each column: %w", maxMetadataBytes, err)
	}
	return content.Schema.Columns, content.Creator == creator, nil
}
