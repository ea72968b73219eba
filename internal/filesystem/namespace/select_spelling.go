package namespace

// SelectStoredName returns name, or its variant if only that exists or a distinct name has the folded form.
// getStoredName returns the spelling that a directory has for the folded form of its argument, or "".
func SelectStoredName(name string, getStoredName func(string) (string, error)) (string, error) {
	stored, err := getStoredName(name)
	if err != nil || stored != "" && !AreDistinctNames(name, stored) {
		return name, err
	}
	variant := FormatVariantName(name)
	storedVariant, err := getStoredName(variant)
	if stored != "" || storedVariant != "" {
		return variant, err
	}
	return name, err
}

// FindStoredName returns the stored spelling of what clients open as name, or "". getStoredName is that of SelectStoredName.
func FindStoredName(name string, getStoredName func(string) (string, error)) (string, error) {
	selected, err := SelectStoredName(name, getStoredName)
	if err != nil {
		return "", err
	}
	stored, err := getStoredName(selected)
	if unescaped := UnescapeName(name); err == nil && stored == "" && unescaped != name {
		return FindStoredName(unescaped, getStoredName)
	}
	return stored, err
}

// SelectListedName returns storedName without the suffix of a variant, unless FindStoredName would then find another name.
func SelectListedName(storedName string, getStoredName func(string) (string, error)) (string, error) {
	name := ParseVariantName(storedName)
	if name == storedName {
		return name, nil
	}
	if found, err := FindStoredName(name, getStoredName); found != storedName {
		return storedName, err
	}
	return name, nil
}
