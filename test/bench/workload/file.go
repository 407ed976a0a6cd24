package workload

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

//go:embed builtin/*.json
var builtinFiles embed.FS

// ListBuiltins returns the names of the built-in workloads.
func ListBuiltins() []string {
	entries, _ := builtinFiles.ReadDir("builtin")
	var names []string
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".json"))
	}
	return names
}

// ReadBuiltin returns the file of a built-in workload.
func ReadBuiltin(name string) ([]byte, error) {
	content, err := builtinFiles.ReadFile("builtin/" + name + ".json")
	if err != nil {
		return nil, fmt.Errorf("%w: the built-in workloads are %s", fs.ErrNotExist, strings.Join(ListBuiltins(), ", "))
	}
	return content, nil
}

// Load returns the built-in workload with the given name, or else the one in that file.
func Load(nameOrPath string) (Workload, error) {
	content, err := ReadBuiltin(nameOrPath)
	if err != nil {
		if fileContent, fileError := os.ReadFile(nameOrPath); !errors.Is(fileError, fs.ErrNotExist) {
			content, err = fileContent, fileError
		}
	}
	var workload Workload
	if err == nil {
		workload, err = Parse(strings.TrimSuffix(filepath.Base(nameOrPath), ".json"), content)
	}
	if err != nil {
		return Workload{}, fmt.Errorf("load workload %q: %w", nameOrPath, err)
	}
	return workload, nil
}

// Parse decodes and validates a workload file, and fills in the defaults.
func Parse(name string, content []byte) (Workload, error) {
	fields, err := resolveBase(content)
	if err != nil {
		return Workload{}, err
	}
	if content, err = json.Marshal(fields); err != nil {
		return Workload{}, err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	workload := Workload{Name: name}
	if err := decoder.Decode(&workload); err != nil {
		return Workload{}, err
	}
	workload.setDefaults()
	return workload, workload.validate()
}

// resolveBase returns the fields of a file merged into those of the built-in
// workload that its field "extends" names. Objects merge; arrays replace.
func resolveBase(content []byte) (map[string]any, error) {
	var fields map[string]any
	if err := json.Unmarshal(content, &fields); err != nil {
		return nil, err
	}
	baseName, hasBase := fields["extends"].(string)
	if !hasBase {
		return fields, nil
	}
	delete(fields, "extends")
	baseContent, err := ReadBuiltin(baseName)
	if err != nil {
		return nil, fmt.Errorf("extends=%q: %w", baseName, err)
	}
	base, err := resolveBase(baseContent)
	if err != nil {
		return nil, err
	}
	mergeObjects(base, fields)
	return base, nil
}

func mergeObjects(base, overrides map[string]any) {
	for key, override := range overrides {
		baseObject, _ := base[key].(map[string]any)
		if overrideObject, isObject := override.(map[string]any); isObject && baseObject != nil {
			mergeObjects(baseObject, overrideObject)
		} else {
			base[key] = override
		}
	}
}
