// Inspects and changes the names of a file, without opening it. See Runtime for their contracts.
#pragma once

#include "runtime/file/file.h"

namespace fencevol {

Result<FileAttributes> read_file_attributes(const std::string& path);
bool has_writing_process(const std::string& path);
Status link_file_durably(const std::string& path, const std::string& new_path);
Status rename_file_durably(const std::string& path, const std::string& new_path);

}  // namespace fencevol
